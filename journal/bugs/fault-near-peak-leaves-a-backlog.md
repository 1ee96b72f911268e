# Near peak, a fault keeps clients waiting for longer than is promised

- **Kind:** promise
- **State:** mended
- **Test:** `TestFaultNearPeakKeepsThePromisedPause` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** With home cut off at peak, the other sites fell behind by 3 to 6 s, and a request waited for 15.7 s. In the script, a slow adjudicator holds 250 fares a second on 29 cards, each within 0.2 s.
It is killed, and its successor is just as fast. A fare then takes 9.2 s.

**Cause.** On the servers, the cluster's own reactions took its headroom: calls stopped when the adjudicator was behind, admission refused work that there was time for, and roles moved and started scans.
The script showed something else. The simulator charged its slow adjudicator for each packet that a stream sent again, which a real one drops unread.

**Fix.** [Every simple transaction is a call](../every-call.md), [a window](../window.md) has replaced the controller, and roles move only for [a debt](../debt.md). The simulator charges for a packet once, and the fare then takes 1.1 s.
The script has the same load and limit, and now also demands that the backlog is gone after 7 s, with no refusal. On one machine at 100,000 a second, the loss of home kept no client of the other sites waiting for over 0.8 s.
**That fault has not been repeated on servers at peak.**

**Cost.** None.
