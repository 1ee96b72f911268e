# A plain `LATERAL` lookup ran a volatile query for each outer row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLateralLookupRunsAVolatileQueryOnce` in `internal/sql/sqltest`
- **Found by:** a review of fixes, by comparison with PostgreSQL 15

**How it showed.** `FROM o, LATERAL (SELECT * FROM (SELECT id, f(id) FROM t) s WHERE s.id = o.k) y` called `f` for each row that a lookup found: twice for a row that was found twice,
and never for the others. PostgreSQL calls it once for each row of `t`. Also, a correlated lookup by a constant column, as of `SELECT 1 AS id, f(7)`, made the call even if it found no row.

**Cause.** PostgreSQL makes such a `LATERAL` part of its reader's join. Here it stayed a correlated subquery, and those [run a volatile query anew](lookups-share-volatile-values.md).
That fix widened this bug: a query with `DISTINCT`, groups or a `UNION` had run once. A condition that read only constant columns was not pushed down.

**Fix.** Running the query once is not enough: under `WHERE o.k = 1` PostgreSQL calls `f` for that row alone. So a lateral subquery that only joins and filters, and has a volatile query
in its `FROM`, is merged into the join where PostgreSQL's rules allow that. No other subquery is planned in a new way. Conditions now also reach constant columns, and a volatile query among the joins
of an outer join's nullable side. Of 719 generated queries, 527 made other calls than PostgreSQL before, and about 100 do now. No rows changed.

**Cost.** Such a lookup makes the calls of the join that it stands for. Where PostgreSQL's number depends on its plan, as for a join in a correlated subquery or for a computed column of a nullable side,
the number here may be another. A lookup by a constant column beside an aggregate without `GROUP BY` still makes its call.
As with a view, `GROUP BY` need not name the subquery's constants, or the columns that a table's key in it determines; PostgreSQL gives 42803.
As in PostgreSQL, a merged lookup can now fail on a row that it does not find, as with a cast in its reader's `WHERE`.
A review found that an unread column of it needed `EXECUTE` for its calls. So a subquery whose select list has a user's function or a subquery is not merged in a statement that calls a function which `PUBLIC` may not. That one still runs for each outer row.
Another found that a view above a merged subquery called a user's function for such a column though nothing read it, and so could fail. The column now leads its readers to its demand.
