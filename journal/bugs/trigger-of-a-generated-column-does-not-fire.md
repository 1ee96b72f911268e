# A BEFORE UPDATE OF trigger of a generated column did not fire

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestBeforeTriggerOfAGeneratedColumnFiresWhenItsSourceIsSet` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The column's source was set, and the trigger that was to refuse that never ran.

**Cause.** Generated columns counted as set only after the BEFORE triggers had been chosen.

**Fix.** They are counted first, by PostgreSQL's rule: those whose sources are set, or all if the table has a BEFORE UPDATE trigger for each
row.

**Cost.** None.
