# A `FOR UPDATE` cursor showed a row that its own transaction had changed since it was opened

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLockingCursorPassesRowsThatItsTransactionHasChanged` in `internal/sql/sqltest`; `TestLockingPortalPassesRowsThatItsTransactionHasChanged` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A function opened such a cursor, deleted one of its later rows, and then fetched that row. So did a portal. PostgreSQL
passes over a row that the transaction has updated or deleted meanwhile.

**Cause.** Every cursor showed its tables as they were at `OPEN`, whether or not it locked.

**Fix.** The view of a query that may lock also lists the keys that have been written. How many of them stand is kept in the transaction,
which takes that back to a savepoint. The query leaves those rows out [below its `LIMIT`](for-update-returns-a-row-that-it-changed.md).

**Cost.** About 270 bytes more for each key that is written while such a cursor is open.
