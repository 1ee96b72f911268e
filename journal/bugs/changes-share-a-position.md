# Changes of two commits can have the same LSN

- **Kind:** promise
- **State:** mended
- **Test:** `TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** By reading. It takes two commits of over 128 writes, or two from different adjudicators, that are closer than about 4 ns for each write. A commit in pieces counts as the most writes that those could hold.
A reader that stops at such a change of the first, and looks for its LSN in the second, skips rows. Debezium has not been run.

**Cause.** An LSN is a timestamp, and two commits can be fewer nanoseconds apart than they have changes.

**Fix.** Each log has a lane of positions, and its adjudicator leaves room in that before each commit. A commit in pieces now counts its writes, and has a lane apart.
[The entry on positions](../positions.md) has the design. Commits from before the upgrade is finalized keep the positions that 0.1.0 gave them, shared or not.

**Cost.** A few bytes in each commit that links pieces, in format 10. Such a commit that follows another at once is stamped up to 2 ns a write ahead of the clock, which is 0.1 s at the limit on writes.
