# A `STABLE` trigger that a cascade fired saw what the statement had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStableTriggerOfACascadeDoesNotSeeItsStatement` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The child's `AFTER DELETE` trigger counted no rows, where PostgreSQL's still counts the deleted one.

**Cause.** The trigger runs among the reactions of the parent's statement, which had a view only if it had [such a trigger of its
own](stable-trigger-sees-its-statement.md).

**Fix.** A statement has a view also if any cascade that it can set off has such a trigger.

**Cost.** Such a statement keeps the old values of what it writes.
