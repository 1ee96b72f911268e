# A trigger named `Archive` found the children already deleted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** PostgreSQL fires a row's triggers in the order of their names, and its foreign keys are triggers named
`RI_ConstraintTrigger…`.

**Cause.** Foreign keys always came first.

**Fix.** Triggers whose names sort before that are queued before them.

**Cost.** None.
