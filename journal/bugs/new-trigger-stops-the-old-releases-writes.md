# A new node ran a trigger that nodes of 0.1.0 could not

- **Kind:** promise
- **State:** mended
- **Test:** `TestNoBodyRunsThatTheLastReleaseCannotRun` in `internal/sql/sqltest`
- **Found by:** a test of the operator's tools, on real processes

**How it showed.** Before the upgrade was finalized, a trigger with `SET (a, b) = ROW(w.*)` or `c refcursor := 'x'` worked at a new node. Each node of 0.1.0 refused the table's writes.

**Cause.** The fixes that added those forms did not wait for the format.

**Fix.** Like `VARIADIC`, they give 0A000 until the upgrade is finalized. Nothing finds such a form by itself, so there may be others.
A review found that a `w` of one column passed the guard at first.

**Cost.** None.
