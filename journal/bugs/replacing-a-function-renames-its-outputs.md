# `CREATE OR REPLACE FUNCTION` broke a view, or gave it another column

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (retyping.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A function's `OUT` parameters got other names. A view that read one then failed, or read the other if they had been
swapped.

**Cause.** Only the types of the results had to stay.

**Fix.** Where there are several, so must their names, as in PostgreSQL.

**Cost.** None.
