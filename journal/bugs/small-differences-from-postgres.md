# In some corners, SQL answers otherwise than PostgreSQL 15

- **Kind:** promise
- **State:** open
- **Test:** `TestCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** The test runs the cases, and `.ci/postgres` checks the answers that it wants against PostgreSQL 15. These break P41.

These fail, where PostgreSQL goes on.

| case | error |
| --- | --- |
| `SET (a, b) = ROW(z.*)`, where columns of `z` share a name | 42702 |
| `WHEN query_canceled` does not catch a statement's timeout | 57014 |
| without `EXECUTE`, a call that PostgreSQL's planner drops: in a left join that can be removed, or an unread column with a window function | 42501 |
| an index with `r IN ('t', 'log')` of a `regclass`, or with a `regclass[]` literal | 42P17 |
| under a deferred key that is `NOT VALID`, a transaction inserts an orphan and deletes it again, and an old orphan has the same key | 23503 |
| `ON CONFLICT (n) WHERE d = true`, for a unique index `WHERE d` | 42P10 |

These pass, or fail later, where PostgreSQL refuses them.

| case | PostgreSQL's error |
| --- | --- |
| without `EXECUTE`, `ON CONFLICT DO UPDATE SET n = f(…) WHERE false`; the function is not run | 42501 |
| a division by zero in an unread column of a `WITH` that is read twice | 22012 |
| a recursive term lacks the first term's precision or length, but all its values fit | 42804 |
| `Bind` of an unknown name to a `regclass` parameter, with no `Execute` | 42P01 |
| `Bind` of an unknown label: `BindComplete` comes before the error | 22P02, at once |
| a function opens a cursor whose name is in use | 42P03 |
| a constant overflows, but no row matches | 22003 |
| under a deferred key, `SET DEFAULT` gives a child the very key that was deleted: that is checked only at the commit | 23503, at once |

These differ silently.

| case | here | in PostgreSQL |
| --- | --- | --- |
| [the last write](last-write-is-seen-too-soon.md) before a deferred `STABLE` trigger or an `EXECUTE`, if PL/pgSQL returns it or has a value that is not immutable in a branch not taken, if a function in SQL is `STRICT`, uses an argument twice or writes for a statement that then writes too, or if the query has a `COPY` | is seen | may be hidden |
| a volatile query in `FROM` under `LATERAL`, an outer join or a correlated lookup | [some generated queries](calls-in-another-order.md) make more or fewer calls, as under `DISTINCT` or with keys that contradict each other | the number follows its plan |
| `CREATE TABLE AS` of a `CASE` whose condition a planner folds through more than `AND`, `OR`, `NOT` and comparisons, such as `(b OR true) IS TRUE` | the column has no precision or length | it has that of the result that is left |
| a plain view of `ARRAY[n]`, or such a result | is described without the precision or length of `n` | with it |

**Cause.** There is no one cause.
The two cases of `Bind` are [what an earlier fix left](bad-parameter-passes-bind.md). The others have not been traced.

**Fix.** The recursive term is what a fix has left on purpose.
No fix has been tried for the other cases that fail or pass, and none is known to be impossible. These were found with them, and are mended:
[a prepared statement's zone](prepared-literal-follows-the-zone.md), [old labels in cursors and results](old-label-in-a-result.md),
[a recursive query's rounding](recursive-query-rounds.md), and [counts of rows](row-count-after-an-expression.md).

**Cost.** None.
