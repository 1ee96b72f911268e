# A hostile client's large commits took the others' p99 past 300 ms

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeCommitCrossesLinksOnlyInPieces` in `internal/harness/sim`; also `TestRoleRestsAfterAHeavyCommit`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** `tidewater check --hostile` with two nodes a site (seed 1191798254) failed. At first `spans`, `locks` and `large-commits`
gave other clients waits of 7.7 s, 57P03 and 40003. Later only `large-commits` did harm, with a p99 of 0.32 to 0.45 s.

**Cause.** One commit of 100,000 rows takes its place in the one order in one piece. It held up its own node's requests for 80 ms on the way
to the adjudicator, and then everybody's: 70 to 90 ms there, 65 on the link at a stream's opening rate, 10 to 50 where the log is fed to the
nodes, and 10 to 50 in the stores. Every client met that once, which is over one in a hundred of their requests in an attack of five
seconds.

**Fix.** A role rests after such a commit, so that the delays do not add up. Its writes are [sent
ahead](large-commit-pauses-narrow-links.md), which takes both links off the common path. Its entry leaves the adjudicator before the writes
are remembered there, and the feeds and stores make room for it once. The others' p99 under `large-commits` is now 0.23 to 0.24 s, as with
no attack, and in a run of all 35 attacks none took it past 0.285 s. The check as a whole still fails, [on hot
rows](hot-rows-are-at-the-hostile-limit.md).

**Cost.** A role other than `tidewater` that commits over 32,000 keys or 32 MiB at a time loads at half the speed, and beside other roles
makes one such commit in about 3 s at each node. Several connections that do so get 53000 sooner.
