# A lock moved the snapshot at `REPEATABLE READ`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `RepeatableSnapshotIsThatOfItsFirstQuery` of `TestContract` in `test/e2e`, and `TestLockOfAnUnchangedRowMovesNoRepeatableSnapshot` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** After an advisory lock, `LOCK TABLE` or `FOR UPDATE` of an unchanged row, a transaction saw commits from after its first query. After a first `LOCK TABLE` it missed commits from before that query. PostgreSQL does neither.

**Cause.** The snapshot was taken at the first message, and moved at any lock if all reads still held, at both levels. That had been [kept on purpose](advisory-lock-shows-an-old-value.md).

**Fix.** The session tells the transaction of its first query, and after that a repeatable snapshot moves only for the lock of a row that has changed. An advisory lock is a part of its query. `LOCK TABLE` is none, and a query that follows it in a later message takes a fresh snapshot.

**Tried.** At first that lock got 40001, as in PostgreSQL. But the contract offers the move at either level, and `for-update-moves-the-snapshot.script` failed. It changes no answer that PostgreSQL gives without an error.

**Cost.** An advisory lock no longer shows its last holder's writes, so a trigger that counts seats under one can sell a seat twice at this level, as in PostgreSQL. `LockOfADeferredTriggerMovesTheSnapshot` expected otherwise, and now runs at both levels. A first `LOCK TABLE` in a message of its own costs one more round trip.
