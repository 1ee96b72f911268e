# A plain `LATERAL` lookup runs a volatile query for each outer row

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestLateralLookupRunsAVolatileQueryOnce` in `internal/sql/sqltest`
- **Found by:** a review of fixes, by comparison with PostgreSQL 15

**How it showed.** `FROM o, LATERAL (SELECT * FROM (SELECT id, f(id) FROM t) s WHERE s.id = o.k) y` calls `f` for each row that a lookup finds: twice for a row that is found twice,
and never for the others. PostgreSQL calls it once for each row of `t`. This breaks P41. To run the query once in both, put it in a `WITH`.
Also, a correlated lookup by a constant column, as of `SELECT 1 AS id, f(7)`, makes the call even if it finds no row.

**Cause.** PostgreSQL makes such a `LATERAL` part of its reader's join. Here it stays a correlated subquery, and those [run a volatile query anew](lookups-share-volatile-values.md).
That fix widened this bug: a query with `DISTINCT`, groups or a `UNION` had run once. A condition that reads only constant columns is not pushed down.

**Fix.** None has been tried. Running the query once is not enough: under `WHERE o.k = 1` PostgreSQL calls `f` for that row alone. The subquery must be merged into the join.

**Cost.** None.
