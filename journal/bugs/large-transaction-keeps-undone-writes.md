# A large transaction's undone writes still counted as writes

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeTransactionOnlyReadWhatItHasUndone` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** After 1 MiB of writes, a transaction updated a row and went back to a savepoint. At `REPEATABLE READ` it got 40001 over that row, and its `COMMIT` waited for the row's lock.

**Cause.** An undone key stood for its read, and so went in the pieces, where all keys are treated as written.

**Fix.** At the commit such a key becomes a plain read again. It stays in the pieces if it may have been locked or guarded, or if the transaction can track no more reads.

**Cost.** One more pass over the scratch file, for a serializable transaction that has undone any of it.
