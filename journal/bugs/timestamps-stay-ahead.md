# After a start with most clocks ahead, timestamps stay ahead

- **Kind:** promise
- **State:** limit
- **Test:** `TestTimestampsReturnToTheTimeAfterAStartWithWrongClocks` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** All nodes restart with clocks an hour fast, which are then set right. Commit timestamps remain an hour ahead,
and lose only 43 s of that a day. Their order is right.

**Cause.** A cluster that starts has only its clocks to go by, and timestamps cannot go back without breaking the one order.

**Fix.** [A few wrong clocks that start first](wrong-clocks-that-start-first-set-the-time.md) no longer do this. Where most are wrong, no
fix is possible. Until they are set right, every node sees exactly what it would after a true outage of an hour, in which it must commit
within a minute, and near the time that its clocks show. A machine's uptime would not help: it is lost with the power, and otherwise shows
that the clock has jumped, but not whether it was wrong before or after. Once one commit has been acknowledged, every later one must be
stamped higher, so timestamps are ahead for an hour at least.
To be rid of the
error, stop all nodes for as long as it is, or restore a backup into a new cluster.

**Second reading.** It stands that they are ahead for as long as the error was. It does not follow that they must take 2,000 times as long, which is [an open bug](timestamps-return-slowly.md).

**Cost.** None.
