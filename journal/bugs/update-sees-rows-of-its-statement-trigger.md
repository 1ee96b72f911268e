# An UPDATE changed the row that its `BEFORE` statement trigger had inserted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** So did a `DELETE`, and an `INSERT … SELECT` read such rows.

**Cause.** Those triggers ran before the view of the statement began, and did not count as a reason to have one.

**Fix.** They run within the view, and count as volatile calls.

**Cost.** A statement whose `BEFORE` statement trigger uses tables fetches its keys one by one.
