# A subquery failed on a row that its reader leaves out

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester of SQL against PostgreSQL

**How it showed.** `WITH s AS (SELECT kind, v::int AS n FROM t) SELECT n FROM s WHERE kind = 'n'` got 22P02 for a row of another kind. PostgreSQL 15 tests the condition first.

**Cause.** A subquery is compiled, with its select list, before its reader's conditions are known.

**Fix.** Such a column keeps its data exception in a slot beside it, and raises that when it is read. `leftout.txt` has the cases.
A column still fails at once if it calls a user's function or a subquery, or stands in a set operation.

**Cost.** A slot and a few nanoseconds for each such value.
