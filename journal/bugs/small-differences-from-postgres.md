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
| `(r).id` of an aliased whole row | 42703 |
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
| `UPDATE t SET b = nextval('s'), a = nextval('s')` | draws in the written order | draws in the order of the table's columns |
| `OVERRIDING USER VALUE` with several rows of `VALUES` | the ignored value is not evaluated | it is, so its `nextval` draws |
| [the last write](last-write-is-seen-too-soon.md) before a deferred `STABLE` trigger or an `EXECUTE`, if PL/pgSQL returns it or has a value that is not immutable in a branch not taken, if a function in SQL is `STRICT`, uses an argument twice or writes for a statement that then writes too, or if the query has a `COPY` | is seen | may be hidden |
| a volatile query in `FROM` under `LATERAL`, an outer join or a correlated lookup | [about 100 of 719 generated queries](lateral-lookup-repeats-volatile-calls.md) make more or fewer calls | the number follows its plan |

`row_to_json(x)` of `t x (c, d)` has the aliases as keys, where PostgreSQL has the table's names.
That was mended, and the fix was undone: it changed what the functions of a running 0.1.0 cluster compute, node by node, so an index on one missed rows and took a duplicate.
It needs a format, and a step that sets such indexes aside.
The same holds for the aliases that a view gets when [a table in the whole row of a join](whole-row-of-a-join-gains-a-column.md) gains a column. They stay if that column is dropped,
and the keys of the table's row then miss a later `RENAME COLUMN`. The row of a function in such a join has the alias of the new column as a key.

`ARRAY[n]` and `ARRAY(SELECT n)` lack the precision or length of `n`, and so does a table or a view that is made of them. That fix was undone too.
With it, a function of 0.1.0 that selected such an array into a `record` and then assigned to the field began to round. A unique index on the function took a duplicate, and the dump did not load.
A view of `(ARRAY[n])[1]` that 0.1.0 had made could not be replaced by its own definition, and some recursive queries that gather a path got 42804 or 22001.

`CREATE TABLE AS` or a materialized view of `coalesce(n, NULL)` or `CASE WHEN true THEN n ELSE 0 END` gives a column without the precision or length of `n`.
PostgreSQL takes the types from the plan, in which the expression has been folded to `n`. A cast gives the same in both.

**Cause.** There is no one cause.
The two cases of `Bind` are [what an earlier fix left](bad-parameter-passes-bind.md). The others have not been traced.

**Fix.** The recursive term is what a fix has left on purpose.
No fix has been tried for the other cases that fail or pass, and none is known to be impossible. These were found with them, and are mended:
[a prepared statement's zone](prepared-literal-follows-the-zone.md), [old labels in cursors and results](old-label-in-a-result.md),
[a recursive query's rounding](recursive-query-rounds.md), and [counts of rows](row-count-after-an-expression.md).

**Cost.** None.
