# `clock_timestamp()` loses its order while timestamps are far from the wall clocks

- **Kind:** promise
- **State:** open
- **Test:** `TestTimeOfDayKeepsTheOrderOfTimestampsThatAreAstray` in `internal/base/clock`
- **Found by:** the simulator

**How it showed.** One seed of SQL in about 2,000 failed the check *drawn*. All nodes had restarted while a link stalled, and the timestamps went on 0.72 s behind, although every wall
clock was within its bound. Two reruns, of which the second read the first one's row, then got the same `clock_timestamp()`.

**Cause.** While timestamps are over half a second from the wall clocks, `Steady.TimeOfDay` gives the node's own estimate of the time, whatever the timestamp. Only the timestamp has the order.
Nodes' estimates differ, so between nodes the time could also run back by some milliseconds. That has not been seen.

**Fix.** None has been tried. To add the node's own difference to the timestamp would help at one node only. The cluster has to agree on one difference, as a field of the epoch.

**Cost.** None.
