# Clients that retry were never refused for a long queue at one core

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetriersLeaveNoLongQueueAtOneCore` in `internal/txn/admission`
- **Found by:** a review of the change before its release

**How it showed.** In the controller's model, a node admitted everything while its adjudicator was 700 ms behind, which is longer than the
lease of a lock. The manual says 250 ms.

**Cause.** The gauge of that delay was capped at 75 ms, so that it would soon forget a stall.

**Fix.** Once the gauge is near its cap, the last sample counts, also in what the other nodes are told. [The window](../window.md) has since taken the controller's place, and bounds that queue whether clients retry or not.

**Cost.** None.
