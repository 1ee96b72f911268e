# After a start with most clocks ahead, timestamps stay ahead

- **Kind:** promise
- **State:** open
- **Test:** `TestTimestampsReturnToTheTimeAfterAStartWithWrongClocks` in `internal/sim`

**How it showed.** All nodes restart with clocks an hour fast, which are then set right. Commit timestamps remain an hour ahead, and lose
only 43 s of that a day. Their order is right.

**Cause.** A cluster that starts has only its clocks to go by, and timestamps cannot go back without breaking the one order.

**Fix.** None is possible. Until the clocks are set right, every node sees exactly what it would after a true outage of an hour, in which it
must commit within a minute, and near the time that its clocks show. So it does the same here. Every later commit must then be stamped
higher, for an hour at least. They could return sooner than they do, but `max_staleness`, leases and ages are measured in timestamps, and
would be stretched meanwhile. To be rid of the error, stop all nodes for as long as it is, or restore a backup into a new cluster.

**Cost.** None.
