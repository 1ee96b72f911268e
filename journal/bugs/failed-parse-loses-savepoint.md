# `ROLLBACK TO` gave XX000 after a pipeline of `BEGIN`, `SAVEPOINT`, a failing Parse and `COMMIT`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSavepointOutlivesAParseThatFailsBeforeCommit` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The connection met a panic, and was closed.

**Cause.** A transaction that had only prepared statements was answered from a snapshot of its own, which was dropped with the savepoint in it.

**Fix.** With a savepoint it takes the transaction's own snapshot. A transaction whose savepoints were never made cannot be revived.

**Cost.** None.
