# A copy lacked rows, although its transaction had closed the source or put a trigger on it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCopyThatClosesItsSourceMissesNoRow` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** One transaction ran `CREATE TABLE AS` and marked the period as closed. Another saw the period open, and inserted into the source.
Both committed at `SERIALIZABLE`, and the copy lacked the row. So it went too with a trigger that was to keep the copy up to date, and with a constraint that was to keep such rows out.

**Cause.** A copy's reads went unchecked unless some write came from the copy. But a write need not come from the copy to say something about it.

**Fix.** They go unchecked only if the transaction writes no older row and alters no older object. It might then have happened at its snapshot.

**Cost.** A migration that copies a large and busy table, and also records its version, must run at `REPEATABLE READ` or lock the source. Its error says so.
