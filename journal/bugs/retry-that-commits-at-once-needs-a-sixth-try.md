# In a line of over 55 s, a retry that begins otherwise, and sends its write and its COMMIT together, could need a sixth try

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryThatReadsOtherwiseAndCommitsAtOnceWinsInFiveTries` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** In the simulator, when 82 clients made a line of 57 s for one row. Each began its retries with another statement than its first
try, and ended them with `UPDATE …; COMMIT` in one request. A fifth try was lost after 56 s. In a line of 43 s none was.
With other luck the same clients make a line of 57 to 62 s. In each of twelve runs, the first such loss came after 53.5 to 54.3 s.

**Cause.** Five tries outlast a minute only with seven waits of 8.5 s. A second try that begins otherwise has [one at its write](changed-retry-needs-a-sixth-try.md)
and one at its end. If those are in one request, they must [share its 10 s](write-and-commit-wait-twice.md).

**Fix.** Six waits are enough if they use nearly all of their 10 s: 9.6 s at a try's beginning, and 9.9 s before its 40001. A commit that follows a missed turn waits for others' turns only as long as its request has time.

At first a fifth try waited again at its write. That could not help one which had read the busy row, and [moved its snapshot](retry-without-a-lock-moves-its-snapshot.md). With two full waits, that request took 17 s. We also tried to have the
first loss wait in line. That made the same line 65 s long, and cost a later `FOR UPDATE` a 40001 (`TestFirstForUpdateIsNoVictimOfAnEarlierTry`). To wait at the
second try's first statement would have a pool's next client [wait for rows that it never wanted](nowait-finds-free-row-locked.md).

A retry whose *first* statement and `COMMIT` are in one request waited at both, which took 17 s. It now has one wait too (`TestFirstStatementAndCommitInOneRequestWaitInLineOnce`),
so five such tries outlast under 40 s of a line. SQL makes such a request a one-message transaction, unless something in it needs a result early, such as a `FETCH` in the binary format.

**Cost.** A statement that misses its turn is answered a second later.
