# `clock_timestamp()` loses its order while timestamps are far from the wall clocks

- **Kind:** promise
- **State:** open
- **Test:** `TestTwoNodesKeepTheOrderOfTimestampsThatAreAstray` in `internal/base/clock`
- **Found by:** the simulator

**How it showed.** One seed of SQL in about 2,000 failed the check *drawn*. All nodes had restarted while a link stalled, and the timestamps went on 0.72 s behind, although every wall
clock was within its bound. Two reruns, of which the second read the first one's row, then got the same `clock_timestamp()`.

**Cause.** While timestamps are over half a second from the wall clocks, `Steady.TimeOfDay` gives the node's own estimate of the time, whatever the timestamp. Only the timestamp has the order.
Nodes' estimates differ, so between nodes the time could also run back by some milliseconds. That has not been seen.

**Fix.** Two parts are mended. [A slow link no longer leads timestamps astray](slow-link-sets-the-time.md), so that now takes wall clocks of which most have been wrong.
And one node keeps the times that it tells in the order of their timestamps (`lastTold`, `TestTimeOfDayKeepsTheOrderOfTimestampsThatAreAstray`).

Between nodes the time can still fall by as much as their estimates differ. For that the cluster has to agree on one difference. A margin on each reading was considered:
it would have to be 80 ms, by which the median of the clocks can move when a node is lost, and every call that reads the clock would then wait.

**Cost.** While timestamps are astray, readings at one node take a mutex.
