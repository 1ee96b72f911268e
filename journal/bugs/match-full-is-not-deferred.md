# A deferred `MATCH FULL` key refused a partly NULL row at once

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (fullkeys.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A transaction that filled in the rest of the key before its commit got 23503.

**Cause.** The rule was tested as the row was written, apart from the rest of its constraint.

**Fix.** The values wait like those that have no parent, and are refused if a row still has them.

**Cost.** Each such row costs a scan of the child's table when it is checked.
