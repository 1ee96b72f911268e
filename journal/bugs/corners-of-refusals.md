# Two unread calls and an arbiter were refused, and two commands passed in a pipeline

- **Kind:** promise
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** Without `EXECUTE`, an unread column of one row of `VALUES`, or of a `NOT MATERIALIZED` query that is used twice, got 42501. In one pipeline, `CREATE DATABASE`
after `SET` and `DISCARD ALL` after `LISTEN` ran, where PostgreSQL gives 25001. `ON CONFLICT` got 42P10 for an index whose predicate has a `regproc` literal.

**Cause.** Those columns always counted as read. A pipeline counted as a transaction only once a statement had needed a snapshot. Only a literal of `regclass` was compared with an index's by its OID.

**Fix.** The columns are left out as those of a subquery are. Every `Execute` of a pipeline counts. A user's function is compared by its OID too.

**Cost.** None.
