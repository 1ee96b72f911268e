# Two unread calls were refused, and two commands passed in a pipeline

- **Kind:** promise
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** Without `EXECUTE`, an unread column of one row of `VALUES`, or of a `NOT MATERIALIZED` query that is used twice, got 42501. In one pipeline, `CREATE DATABASE`
after `SET` and `DISCARD ALL` after `LISTEN` ran, where PostgreSQL gives 25001.

**Cause.** Those columns always counted as read. A pipeline counted as a transaction only once a statement had needed a snapshot.

**Fix.** The columns are left out as those of a subquery are. Every `Execute` of a pipeline counts.

**Cost.** None.
