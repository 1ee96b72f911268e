# The audit log missed a `TRUNCATE ONLY` that only its rerun carried out

- **Kind:** security
- **State:** mended
- **Test:** `TestNeedlessTruncateIsInDoubt` in `internal/sql/session`
- **Found by:** a review, with a script on real processes

**How it showed.** West truncated a table just after east had inserted its first row, and west's node was killed before the answer. The row was gone, and no log had a line. 0.1.0 does not have this bug.

**Cause.** `TRUNCATE ONLY` of an empty table [only reads it](parallel-restore-leaves-tables-empty.md). So the gateway's attempt succeeded with no change, and left no pending note.

**Fix.** The note names each `TRUNCATE` of the message, whatever the gateway's attempt did (`changesOfARerun`).

**Cost.** One message with such a statement writes a note, and removes it again.
