# A trigger's `OLD` has what an earlier release stored in a generated column

- **Kind:** wrong answer
- **State:** not a bug
- **Test:** `TestTriggerGetsAsOldWhatItGotAsNew` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Between an upgrade and the repair of [a stale column](generated-column-keeps-old-regexp.md), a query shows the value of
this release, and `OLD` the stored one.

**Cause.** `OLD` is the row as it is stored, which is what the trigger last got as `NEW`. So it is in PostgreSQL after a generating function
has been replaced.

**Fix.** None. Were `OLD` computed again, a trigger that keeps totals or copies would take a row out of a group that it had never put it in,
and would not see the repair as a change. To refuse such writes would refuse the repair too.

**Cost.** None.
