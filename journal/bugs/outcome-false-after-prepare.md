# `tidewater.outcome` said false of a transaction that had committed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameGoesToATransactionThatHasRunNothing` and `TestNameIsSpentByARollbackBeforeAnyStatement` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A driver sent `BEGIN`, prepared its statements, and then set `tidewater.next_name` and ran them, as pgx's `SendBatch` does on a new connection. The name went silently to the next transaction. `SET ROLE`, or a statement that did not compile, had the same effect. And a name that was set after `BEGIN`, and followed by `ROLLBACK`, went to the next transaction, so that `tidewater.outcome` said true of one that had been rolled back.

**Cause.** A name was taken only until the transaction had a snapshot, and preparing a statement takes one. The name was also fixed with the snapshot.

**Fix.** A transaction takes a name until it runs its first statement, and commits under the name that it has at `COMMIT`. `ROLLBACK` spends it. A name that is set any later is still for the next transaction, as the contract says, and the client gets the warning 25001.

**Cost.** None.

**Repair.** A client that was told false may have repeated its work. Look in `tidewater.changes` for a named commit that follows an unnamed one of the same content.
