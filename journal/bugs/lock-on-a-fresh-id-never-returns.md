# An advisory lock on an id that the statement had just drawn was never granted

- **Kind:** hang
- **State:** mended
- **Test:** `TestStatementThatWantsAnotherLockInEachRunEnds` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** A statement inserted a row and locked its id, beside another client's plain inserts. It had no answer in 30 s, and held ever more locks. So did one that tried for the oldest open job.

**Cause.** A statement starts over after each lock, so as to see what the last holder wrote. In the new snapshot its key was another.

**Fix.** A statement that does not come back to the lock that it waited for takes its locks where it stands: after eight such runs, or after one if it has drawn from a sequence.

**Cost.** Such a statement keeps a snapshot from just before its lock. The locks of its earlier runs last until the request ends.
