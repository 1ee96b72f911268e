# A `STABLE` trigger that a cascade fires sees what the statement has written

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestStableTriggerOfACascadeDoesNotSeeItsStatement` in `internal/sql/sqltest`

**How it showed.** The child's `AFTER DELETE` trigger counts no rows, where PostgreSQL's still counts the deleted one.

**Cause.** The trigger runs among the reactions of the parent's statement, which has a view only if it has [such a trigger of its
own](stable-trigger-sees-its-statement.md).

**Fix.** A view for the cascade's own statement ends before its triggers run. What is left to try: let a statement find such
triggers in all the tables that its cascades can reach.

**Cost.** None.
