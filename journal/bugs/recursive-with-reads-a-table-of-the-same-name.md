# A query of `WITH RECURSIVE` read a table, where it named a later query

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `WITH RECURSIVE a AS (SELECT * FROM b), b AS (…)` read the table `b`. So did a query that named itself outside
its recursive term.

**Cause.** Each name became visible only after its query had been compiled.

**Fix.** Under `RECURSIVE` all names are visible from the start, and a query is compiled when it is first named. A circle is 42P19
or 0A000, as in PostgreSQL.

**Cost.** None.
