# DROP CONSTRAINT of a check dropped a unique index or the primary key in its place

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDropConstraintLeavesAnIndexOfTheSameName` and `TestKeyCannotTakeTheNameOfAnotherConstraint` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A table had a check and an index of one name. `DROP CONSTRAINT` kept the check, and the table took duplicates from then
on.

**Cause.** Any index of the name was taken for the constraint. And a key could take the name of another constraint, since only relations
were searched for it.

**Fix.** Only an index that is a constraint is dropped so. A key's name must be free among its table's constraints (42710), and one that is
made up avoids them.

**Cost.** A dump of a table that has two constraints of one name no longer loads, as in PostgreSQL. Rename one first.
