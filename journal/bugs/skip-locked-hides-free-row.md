# `SKIP LOCKED` left out a row whose lock had been undone, or did not exclude it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestReturnToASavepointUnlocks` in `internal/harness/sim`; also `TestStrengthsExcludeAsInPostgreSQL`
- **Found by:** an outside review of 099e3b7

**How it showed.** After `ROLLBACK TO`, the rows that had been locked since were still skipped. `FOR KEY SHARE` skipped a row that was held `FOR NO KEY UPDATE`.

**Cause.** Savepoints knew only writes, and there were two strengths of lock.

**Fix.** Each use of a locked row has a place among the savepoints. The two weaker strengths are locks on parts of a row.

**Cost.** None.
