# A call that no row reached was not refused without `EXECUTE`

- **Kind:** promise
- **State:** mended
- **Test:** `TestCallThatNoRowReachesNeedsExecute` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `SELECT f(v) FROM t` gave no rows if it found none, where PostgreSQL 15 gives 42501. The function did not run, and
nothing was learned of it.

**Cause.** The privilege was checked only as a call was made. PostgreSQL checks it as the statement begins.

**Fix.** A call of a function that `PUBLIC` may not call is among the needs of its statement. That spares the calls which PostgreSQL's planner
may drop, or it would refuse statements that work: those in [unread columns](unused-view-column-needs-execute.md) and `WITH` queries, and those that a
constant or a parameter might rule out. They, and the calls in a table's own expressions, are checked as they are made, as all calls still are.

**Cost.** A statement that worked only for want of rows is now refused. So is one that PostgreSQL spares only because a parameter is NULL, as in
`n = $1 AND f(v)`. One that calls such a function beside a condition of literals alone, such as `1 = 1`, has no template.
