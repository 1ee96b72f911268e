# After a ragged power loss, eight nodes waited for a ninth that they did not need

- **Kind:** hang
- **State:** mended
- **Test:** `TestEightNodesGoOnThoughTwoOfASiteFailedFirst` and `TestEightNodesGoOnThoughAllFailedInTurn` in `internal/harness/sim`
- **Found by:** `tidewater check --aimed`, and tests on real processes

**How it showed.** Two nodes of west lost power 1.5 s before the rest, or all nine lost it 0.1 s apart. One stayed down, and nothing committed.

**Cause.** The council had shrunk to seven equal votes, of which a site with old disks and any absent node are a majority. And a revision that was urgent
also shrank the quorums for losses that were only the first of many.

**Fix.** From format 10, the last node of a site casts its three votes. No quorum shrinks while losses spread. [The journal](../ragged-power-loss.md) has the design, and proves that
[the remaining wait](small-council-needs-every-seat.md) follows from our other promises.

**Cost.** It is in that entry.
