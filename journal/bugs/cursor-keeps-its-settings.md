# A cursor keeps the time zone and the role with which it was declared

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestCursorFollowsTheTimeZoneAndTheRole` in `internal/sql/sqltest`

**How it showed.** After `SET timezone` or `SET ROLE`, a `FETCH` still casts times to text in the old zone, and `current_user` is the old role. PostgreSQL 15 uses the new ones.
So a connection that hands an open cursor to code under a lesser role must not count on that role inside the cursor's query.

**Cause.** A cursor's query has a runner of its own, which takes both when it begins.

**Fix.** None was tried. Each fetch could pass them on, but the query's privileges must stay those that were checked at `DECLARE`. Until then, change settings before `DECLARE`.

**Cost.** None.
