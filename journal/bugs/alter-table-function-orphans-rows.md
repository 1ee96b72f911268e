# ALTER TABLE left a valid foreign key over orphans

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFunctionCannotBreakAForeignKeyThatItsCallerHasChecked` in `internal/sql/engine`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** One command added a foreign key or retyped a parent's key. A later one of the same statement called a function that deleted parents, or inserted a child.

**Cause.** Such a function sees the tables as the statement found them, and only the altered table was closed to its writes.

**Fix.** Both tables of a key that the statement has checked are closed, and a write to them gets 55006.

**Cost.** None.

**Repair.** Drop the key and add it again, which names an orphan.
