# Four mends of subqueries and sets broke queries that 0.1.0 answered

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester who read the mends, and compared them with PostgreSQL and with 0.1.0

**How it showed.** All came with the mends of [many small things](small-differences-in-plain-sql.md), and none was released. `evaluations.txt` has the cases.

| case | cause | fix |
| --- | --- | --- |
| a correlated lookup in a query with a volatile column made N × N calls, where N are due | the whole query ran again for each outer row | its rows are hashed once, and the column is computed for each row that is found |
| `sum((SELECT … WHERE x = v.k))` got 0A000 if `k` was a view's constant | any use of a constant from a subquery counted as the use of an outer column | each query counts the uses of its own columns |
| `nextval` beside `generate_series(…)::bigint` skipped values | a cast that changes no value left no trace, so the set seemed to stand alone | its type and collation are compared with the set's own |
| a `WITH` query with `random()` in a correlated subquery ran past its reader's `LIMIT` | its rows were now kept, and all made at once | they are made on demand |

**Cause.** The table has them.

**Fix.** The table has them too.

**Cost.** A lookup shares one run among all outer rows, as in 0.1.0, if the volatile call is in a condition, a group, a window or a deeper query.
PostgreSQL calls it anew. To run such a query for each outer row would call it for rows that PostgreSQL never comes to.
