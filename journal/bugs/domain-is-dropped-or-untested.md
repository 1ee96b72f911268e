# A domain was dropped from new tables, and untested in rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** comparison with PostgreSQL 15

**How it showed.** `domainrows.txt` has the cases. No release had domains.

| case | what happened |
| --- | --- |
| `CREATE TABLE AS`, a view, `LIKE` of a view, `pg_typeof` | the column had the base type, so the new table took any value |
| a cast to a table's row, `jsonb_populate_record`, a function that returns a table's rows, a record that is assigned as a whole, a field of `NEW` or of a parameter | no test |
| a `BEFORE` trigger | saw a bad value, and could replace it |
| a variable with no initial value, and the arguments of a `STRICT` function that is not called | no test |
| `CREATE OR REPLACE` or `DROP` of `f(int)` | replaced or dropped `f` of a domain over `int` |
| `PREPARE` with any type of a user's | 42704 |

**Cause.** A domain was known only where it was declared. [No value has it for its type](../declared-types.md#domains), and nothing else said that a value was of it.

**Fix.** An expression carries its domain as a mark, as it does its collation. A new column takes the mark, and a value without it is tested wherever it becomes a field.
A caller tests the arguments. Functions are named by their declared types, and one that differs from another only by domains gets 0A000.

**Cost.** A write to a table with a `BEFORE` trigger tests its domains twice. `PREPARE` with a user's type takes a snapshot. [Some corners](small-differences-from-postgres.md) are left.
