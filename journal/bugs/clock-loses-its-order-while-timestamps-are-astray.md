# `clock_timestamp()` lost its order while timestamps were far from the wall clocks

- **Kind:** promise
- **State:** mended
- **Test:** `TestTwoNodesKeepTheOrderOfTimestampsThatAreAstray` in `internal/base/clock`
- **Found by:** the simulator

**How it showed.** One seed of SQL in about 2,000 failed the check *drawn*. All nodes had restarted while a link stalled, and the timestamps went on 0.72 s behind, although every wall
clock was within its bound. Two reruns, of which the second read the first one's row, then got the same `clock_timestamp()`.

**Cause.** While timestamps are over half a second from the wall clocks, `Steady.TimeOfDay` gave the node's own estimate of the time, whatever the timestamp. Only the timestamp has the order.
Nodes' estimates differ, so between nodes the time could also run back by some milliseconds. That has not been seen.

**Fix.** [A slow link no longer leads timestamps astray](slow-link-sets-the-time.md). For wrong wall clocks, the time is now a rising function of the timestamp, which all nodes share.
A `Detour` gives the lag at one timestamp, and the rates of slewing give it at all later ones, down to zero. Pings carry it, and each node follows the oldest that its wall clocks bear out.
That also ends a jump of half a second when the timestamps came near again.

A first fix kept each node's own readings in order, and did nothing between nodes. A margin on each reading would have had to be 80 ms. To round the lag would make nodes on either side of a boundary differ by a whole step.

The time still steps when the wall clocks leave a detour by a quarter of a second, as when they are set, and nodes then take a ping to agree.

**Cost.** Two bytes in a ping, from format 10. Until the upgrade is finalized each node has a detour of its own. While timestamps are astray, `now()` does not follow a step of under 250 ms.
