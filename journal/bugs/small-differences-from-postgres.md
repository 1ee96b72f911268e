# In some corners, SQL answers otherwise than PostgreSQL 15

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** The test runs each case, and `.ci/postgres` checks the answers that it wants against PostgreSQL 15. These break P41.

These give another value, with no error. A statement that writes can store it, or choose its rows by it.

| case | here | PostgreSQL | to avoid it |
| --- | --- | --- | --- |
| a prepared statement has a `timestamptz` literal with no zone, and the time zone is then set | read in the new zone | in the zone of the `Parse` | write the offset, or use a parameter |
| a prepared statement has an enum's literal, and `RENAME VALUE` then swaps labels | follows the label | follows the value | prepare it again |
| `RENAME VALUE` while a cursor is open | the old label | the new | rename in a transaction of its own |
| `RENAME VALUE` in a function, after its `RETURN NEXT` | the old label | the new | the same |
| `ROW_COUNT` in the handler of 21000 from `k := n FROM t` | the earlier statement's | the number of rows | |
| `current_schema()` with `pg_temp` first in the path, before any temporary table is made | the next schema | the temporary one | |

These fail, where PostgreSQL goes on.

| case | error |
| --- | --- |
| `SELECT $1 UNION SELECT 1`, with no type given for the parameter | 42804 |
| `WHEN query_canceled` does not catch a statement's timeout | 57014 |
| without `EXECUTE`, a call that PostgreSQL's planner drops: in a left join that can be removed, an unread column of one row of `VALUES` or of a `NOT MATERIALIZED` query that is used twice, or an unread column with a window function | 42501 |
| an index with `r IN ('t', 'log')` of a `regclass`, or with a `regclass[]` literal | 42P17 |
| `ON CONFLICT` names an index whose predicate has a `regproc` literal | 42P10 |
| `CALL p($1, $2)`, where the parameter for an `INOUT` argument is declared `void` | 42883 |

These pass, or fail later, where PostgreSQL refuses them.

| case | PostgreSQL's error |
| --- | --- |
| without `EXECUTE`, `ON CONFLICT DO UPDATE SET n = f(…) WHERE false`; the function is not run | 42501 |
| a recursive term lacks the first term's precision or length, but all its values fit | 42804 |
| in one pipeline, `CREATE DATABASE` after `SET`, or `DISCARD ALL` after `LISTEN` | 25001 |
| `Bind` of an unknown name to a `regclass` parameter, with no `Execute` | 42P01 |
| `Bind` of an unknown label: `BindComplete` comes before the error | 22P02, at once |

**Cause.** There is no one cause. A prepared statement is kept as it was written, and its literals are read again for a later run.
The two cases of `Bind` are [what an earlier fix left](bad-parameter-passes-bind.md). The others have not been traced.

**Fix.** The recursive term is what a fix has left on purpose. No fix has been tried for any other case above, and none is known to be impossible. They were found too late for a change to how
statements are prepared, or how values are kept, to be tested well. Those found with them that had small fixes are mended:
[a recursive query's rounding](recursive-query-rounds.md), and [two counts of rows](row-count-after-an-expression.md).

**Cost.** None.
