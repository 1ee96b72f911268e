# In some corners, SQL answers otherwise than PostgreSQL 15

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** The test runs each case, and `.ci/postgres` checks the answers that it wants against PostgreSQL 15. These break P41.

These give another value, with no error. A statement that writes can store it, or choose its rows by it.

| case | here | PostgreSQL | to avoid it |
| --- | --- | --- | --- |
| a prepared statement has an enum's literal, and `RENAME VALUE` then swaps labels | follows the label | follows the value | prepare it again |
| `RENAME VALUE` while a cursor `WITH HOLD` is open, or a portal whose statement has run to its end | the old label | the new | declare it again |
| `current_schema()` inside a function, with `pg_temp` first in the path, before any temporary table is made | `pg_temp`, the schema's alias | `pg_temp_` and a number | make a temporary table first |

These fail, where PostgreSQL goes on.

| case | error |
| --- | --- |
| `SELECT $1 UNION SELECT 1`, with no type given for the parameter | 42804 |
| `WHEN query_canceled` does not catch a statement's timeout | 57014 |
| without `EXECUTE`, a call that PostgreSQL's planner drops: in a left join that can be removed, an unread column of one row of `VALUES` or of a `NOT MATERIALIZED` query that is used twice, or an unread column with a window function | 42501 |
| an index with `r IN ('t', 'log')` of a `regclass`, or with a `regclass[]` literal | 42P17 |
| `ON CONFLICT` names an index whose predicate has a `regproc` literal | 42P10 |
| `CALL p($1, $2)`, where the parameter for an `INOUT` argument is declared `void` | 42883 |
| dropping a serial column whose sequence another default of the table uses, even with `CASCADE`; drop that default first. Without `CASCADE` PostgreSQL refuses too, with 2BP01 | 42P01 |

These pass, or fail later, where PostgreSQL refuses them.

| case | PostgreSQL's error |
| --- | --- |
| without `EXECUTE`, `ON CONFLICT DO UPDATE SET n = f(…) WHERE false`; the function is not run | 42501 |
| a recursive term lacks the first term's precision or length, but all its values fit | 42804 |
| in one pipeline, `CREATE DATABASE` after `SET`, or `DISCARD ALL` after `LISTEN` | 25001 |
| `Bind` of an unknown name to a `regclass` parameter, with no `Execute` | 42P01 |
| `Bind` of an unknown label: `BindComplete` comes before the error | 22P02, at once |

**Cause.** There is no one cause. A prepared statement is kept as it was written, and its labels are read again for a later run. A held cursor keeps its rows as text.
A session names its temporary schema only when a statement's own words call for that.
The two cases of `Bind` are [what an earlier fix left](bad-parameter-passes-bind.md). The others have not been traced.

**Fix.** Two attempts were built and run. Both failed, and neither was kept.

- *The prepared label.* The ranks and labels of a statement's literals went into the hash of its shape, so that a swap gave 0A000, on which drivers
  prepare again. But a hash cannot tell a swap from a harmless change. The statement also got 0A000 after its type was dropped and made again in another order,
  and after its column became `text`, where PostgreSQL goes on. It changed the record in which nodes send shapes, too.
- *The held cursor.* `DECLARE` noted the node's latest catalog, and `FETCH` gave 55006 if a label had been renamed since. But a held cursor's `FETCH` has no snapshot, and
  that catalog is only a guess. It missed a renaming in the cursor's own transaction, and one that came just after the type was made.
  It also refused a cursor that was declared after the renaming.

The alias is what [a fix](current-schema-skips-pg-temp.md) has left, and the recursive term is what another has left on purpose.
No fix has been tried for the other cases that fail or pass, and none is known to be impossible. These were found with them, and are mended:
[a prepared statement's zone](prepared-literal-follows-the-zone.md), [old labels in cursors and results](old-label-in-a-result.md),
[a recursive query's rounding](recursive-query-rounds.md), and [counts of rows](row-count-after-an-expression.md).

**Cost.** None.
