# In PL/pgSQL, an expression with a query left `ROW_COUNT` alone

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/found.txt` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** After `k := id FROM t WHERE false` or `IF EXISTS (…)`, `ROW_COUNT` was that of the statement before. PostgreSQL 15 gives
that of the expression's query. In a function with an `EXECUTE`, the handler of P0003 from `UPDATE … RETURNING … INTO` saw all the rows and
not 2, and a `CALL` with an `INOUT` argument got 42601 and not 0A000.

**Cause.** [Only statements](call-sets-found.md) were counted, and the code for functions that are bound late had rules of its own.

**Fix.** An expression that needs a query sets the count, to 1 or 0. Both paths count an `INTO` alike, and refuse such a `CALL` alike.
A tester of this fix found two more: `k := DISTINCT 1` now counts as a query, and a cursor's arguments set the count to 1 and `FOUND` to true.
The handler of 21000 from `k := n FROM t` now sees the number of rows, and an expression that gives a record counts as any other does.
`TestMendedCornersAnswerAsInPostgreSQL` has those.

**Cost.** An expression with too many rows is run to its end before it fails, as in PostgreSQL.
