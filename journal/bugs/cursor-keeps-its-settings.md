# A cursor kept the time zone and the role with which it was declared

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCursorFollowsTheTimeZoneAndTheRole` and `TestFunctionOfACursorHasThePresentRolesPrivileges` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `SET timezone` or `SET ROLE`, a `FETCH` still cast times to text in the old zone, and its functions ran as the old
role. PostgreSQL 15 uses the new ones.

**Cause.** A cursor's query has a runner of its own, which took both when it began.

**Fix.** Each fetch passes on the zone, the style of intervals and the role. The query's own privileges, parameters and literals still go by
those that it began with, as in PostgreSQL.

**Cost.** None.
