# A lock moved the snapshot at `REPEATABLE READ`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `RepeatableSnapshotIsThatOfItsFirstQuery` of `TestContract` in `test/e2e`, and `TestLockMovesNoRepeatableSnapshot` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** After an advisory lock, `LOCK TABLE` or `FOR UPDATE`, a transaction saw commits from after its first query. After a first `LOCK TABLE` it missed commits from before that query. PostgreSQL does neither.

**Cause.** The snapshot was taken at the first message, and moved at any lock if all reads still held, at both levels. That had been [kept on purpose](advisory-lock-shows-an-old-value.md).

**Fix.** The session tells the transaction of its first query, and no lock moves a repeatable snapshot after that. An advisory lock is a part of its query. `LOCK TABLE` is none, and a query that follows it in a later message takes a fresh snapshot.

**Cost.** A later `FOR UPDATE` of a changed row gets 40001, and an advisory lock no longer shows its last holder's writes, both as in PostgreSQL. A first `LOCK TABLE` in a message of its own costs one more round trip.
