# Changes of two commits can have the same LSN

- **Kind:** promise
- **State:** open
- **Test:** `TestChangesOfCloseLargeCommitsHavePositionsOfTheirOwn` in `internal/sql/replication`
- **Found by:** a review of the change before its release

**How it showed.** By reading. It takes two commits of over 128 writes, or two from different adjudicators, that are closer than about 4 ns for each write. A commit in pieces counts as the most writes that those could hold.
A reader that stops at such a change of the first, and looks for its LSN in the second, skips rows. Debezium has not been run.

**Cause.** An LSN is a timestamp, and two commits can be fewer nanoseconds apart than they have changes.

**Fix.** None yet. To give all of a commit's changes one LSN is worse, since such a reader passes over all that have the one which it stored.
Left to try: a log could leave a gap before each commit, as long as its writes times the number of logs.

**Cost.** None.
