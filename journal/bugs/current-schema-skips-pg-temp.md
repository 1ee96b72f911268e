# `current_schema()` skipped a temporary schema that was yet to be made

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** With `pg_temp` first in the path, and no temporary table yet, `current_schema()` and `current_schemas` began with the next schema.
But a new table went into the temporary one.

**Cause.** They listed only the schemas that exist.

**Fix.** They begin with the schema in which objects are created. A call makes the session choose that schema's name, if the path
begins with `pg_temp`. The schema is still made only with its first object. At first only a statement whose words named the functions did so, and a call inside a function gave the alias.

**Cost.** Such a session then counts as one with temporary tables: it shares no plans, and `DISCARD TEMP` inside a transaction gets 0A000.
