# A position for each change

**The problem.** An LSN is a timestamp, and two commits could be fewer nanoseconds apart than they had changes: [the bug](bugs/changes-share-a-position.md). Readers hold the positions
of 0.1.0, and the manual promises that a commit's is its timestamp. So neither could change. The figures here are arithmetic, and nothing was timed.

| option | why not |
| --- | --- |
| one LSN for all of a commit's changes | a reader passes over all that have the one which it stored |
| positions from anywhere below the commit's | some readers order a row's versions by them |
| one gap before each commit, by the bound on its writes | a load of 100 MB would push timestamps 0.1 s ahead, at each such commit |
| the reader counts a large commit's writes | it would read the pieces once more, at 32 MiB a second |

**What we chose.** `base/position` deals the numbers between commits out to lanes. Each log has one, so no log need know of another's commits. An adjudicator stamps a commit far enough
above its last, and above the rows that it overwrites, for the changes to fit. With one log that is 2 ns a write, and with nine it is 9.4 ns. To decide a write takes far longer, so the clock has nearly always passed that.

A commit in pieces is decided in one short step, whatever its size. So those have a lane of their own, and leave room only after each other. Their positions reach back past small commits, with which
they have no row in common. Such a commit carries the count of its writes.

**What it costs.** A commit in pieces that follows another at once is stamped ahead of the clock: by 2 ms for a million writes, and by 0.1 s at the limit of 50 million.
