# Changes of two commits can have the same LSN

- **Kind:** promise
- **State:** open
- **Test:** `TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn` in `internal/sql/replication`
- **Found by:** a review of the change before its release

**How it showed.** By reading. It takes two commits of over 128 writes, or two from different adjudicators, that are closer than about 4 ns for each write. A commit in pieces counts as the most writes that those could hold.
A reader that stops at such a change of the first, and looks for its LSN in the second, skips rows. Debezium has not been run.

**Cause.** An LSN is a timestamp, and two commits can be fewer nanoseconds apart than they have changes.

**Fix.** None yet. To give all of a commit's changes one LSN is worse, since such a reader passes over all that have the one which it stored.
These were worked through on paper, and not built:

- A log leaves a gap before each commit, of about 2 ns for each write, times the number of logs. That is cheap for a whole commit. But a link does not count its writes, and by their bound one
  load of 100 MB would push timestamps 0.1 s ahead of the clocks, or 0.9 s with nine logs.
- Positions from anywhere below the commit's. There is room, but readers that order a row's versions by them would go wrong.

Left to try: the gap, with a count in the link under a new format, and an adjudicator that waits it out instead of leaping.

**Cost.** None.
