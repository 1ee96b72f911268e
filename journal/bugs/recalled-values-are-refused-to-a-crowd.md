# A third of many clients got 53000 from `nextval`, while a sequence still had recalled values

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodesGiveEachValueOfASequenceOnce` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With 180 clients at three sites drawing [the last values](sequence-is-exhausted-early.md) of a sequence, 534 of 1,440
calls were refused as overload.

**Cause.** Each call was a transaction of its own on the recall's one row, and they queued for it across the links.

**Fix.** The node's one pending claim takes the values for all who wait. In the same run all 1,440 got a value.

**Cost.** None.

**Since.** [Ordered sequences](../sequences.md) leave no values with a node, so recalls are gone.
