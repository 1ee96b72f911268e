# A hostile client's large commits take the others' p99 past 300 ms

- **Kind:** promise
- **State:** open
- **Test:** `TestLimitsHoldAgainstAHostileClient` in `internal/check`

**How it showed.** `tidewater check --hostile` with two nodes a site (seed 1191798254) fails. At first `spans`, `locks` and `large-commits`
gave other clients waits of 7.7 s, 57P03 and 40003. On ten cores it now passes 34 of its 35 attacks. Under `large-commits` the others' p99
is 0.37 s and their longest wait 0.42 s, with no error. With one node a site, one run also gave 0.45 s under `handshakes`, and just over 0.3
s under `memory` and `padded-row`; that was not looked into.

**Cause.** One commit of 100,000 rows takes its place in the one order [in one piece](indexed-commit-delays-others.md). It adds 70 ms at the
adjudicator, 85 on the link at a stream's opening rate, 10 to 50 where the log is fed to the nodes, and 30 in the stores. Every client meets
that once, which is over one in a hundred of their requests in an attack of five seconds.

**Fix.** A role now rests after such a commit, so that the delays do not add up and take about a tenth of the time
(`TestRoleRestsAfterAHeavyCommit` in `internal/txn`), and a commit's lists are no longer copied again and again as they grow. That took the
p99 from 0.5 to 0.9 s down to 0.37. No pace can do more, since one commit is enough: it would have to be sent ahead, or in fragments. The
check also failed on hot rows under attacks that did nothing. Those waits were behind honest clients' reservations. They still count, since
[harm could hide there](harm-hides-behind-a-stalled-rival.md). The
test makes all the attacks, and excuses only the p99 and the turns.

**Cost.** A role other than `tidewater` that commits over 32,000 keys or 32 MiB at a time loads at half the speed, and beside other roles
makes one such commit in about 3 s at each node. Several connections that do so get 53000 sooner.
