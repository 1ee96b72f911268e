# A set-returning SQL function in a select list ran whole at its first row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** `SELECT f() LIMIT 1` made the writes of all of `f`'s rows, where PostgreSQL makes those of one. `SELECT writer(), f()` gave a row that `f`'s
`FOR UPDATE` skips in PostgreSQL, and ids that were drawn on both sides came in another order. `lazysets.txt` has the cases.

**Cause.** Every function collected its set before it returned. PostgreSQL does so in `FROM`, in PL/pgSQL and for a last statement that writes, but not otherwise.

**Fix.** The function's last query hands each row to its caller, whose role and settings are restored for that long. Several sets in one list go side by side, as coroutines.

**Cost.** A coroutine for each set, where a select list has several and one is in SQL.
