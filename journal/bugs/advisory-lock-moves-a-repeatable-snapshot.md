# An advisory lock moved the snapshot at `REPEATABLE READ`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestContract` in `test/e2e`
- **Found by:** running a ledger's own tests

**How it showed.** A transaction at `REPEATABLE READ` took an advisory lock, and then saw what had been committed after its first statement. Two of the ledger's tests expect the 40001 that PostgreSQL gives there.

**Cause.** A statement that waits for an advisory lock starts over on a newer snapshot, if all that was read before still holds. That is right for `SERIALIZABLE`, and was done at every level.

**Fix.** An interactive transaction at `REPEATABLE READ` waits where it stands. `LOCK TABLE` still moves the snapshot, since in PostgreSQL it comes before that is taken.
