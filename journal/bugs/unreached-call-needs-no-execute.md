# A call that no row reaches is not refused without `EXECUTE`

- **Kind:** promise
- **State:** open
- **Test:** `TestCallThatNoRowReachesNeedsExecute` in `internal/sql/sqltest`

**How it showed.** `SELECT f(v) FROM t` gives no rows if it finds none, where PostgreSQL 15 gives 42501. The function does not run, and
nothing is learned of it.

**Cause.** The privilege is checked as a call is made. PostgreSQL checks it as the statement begins.

**Fix.** None has been tried. Left to try: add each call to the needs of its statement. That must spare the calls that PostgreSQL's planner
drops, such as those in [a view's unused columns](unused-view-column-needs-execute.md), or it would refuse statements that work.

**Cost.** None.
