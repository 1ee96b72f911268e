# A `FOR UPDATE` cursor shows a row that its own transaction has changed since it was opened

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestLockingCursorPassesRowsThatItsTransactionHasChanged` in `internal/sql/sqltest`

**How it showed.** A function opened such a cursor, deleted one of its later rows, and then fetched that row. PostgreSQL passes over a row
that the transaction has updated or deleted meanwhile. Other transactions' changes are not concerned.

**Cause.** Every cursor shows its tables as they were at `OPEN`, whether or not it locks.

**Fix.** Not yet tried. A locking scan would have to pass over the keys that its frozen view has kept, unless their writes were rolled back, and do so below any `LIMIT`.

**Cost.** None.
