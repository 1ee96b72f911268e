# A `STABLE` trigger function saw the rows that its statement had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A sum that it took grew from row to row. In PostgreSQL it sees none of them, even in an `AFTER` trigger.

**Cause.** Triggers were all called as if they were volatile.

**Fix.** A statement with such a trigger has a view that lasts until its last reaction, and the trigger reads through it.

**Cost.** Such a statement keeps what it overwrites in memory. A trigger that is meant to see the new rows must be `VOLATILE`,
which is the default.
