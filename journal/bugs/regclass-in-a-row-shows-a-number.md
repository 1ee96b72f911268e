# `ROW('t'::regclass, 1)` showed a number

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** So did `row_to_json`, `json_agg` and their kin. So did `RAISE`, and an interval in a row ignored
`IntervalStyle`.

**Cause.** A name needs the catalog, so the planner puts it in wherever a text is about to be taken. It did not look inside rows,
nor at aggregates.

**Fix.** It does both.

**Cost.** None.
