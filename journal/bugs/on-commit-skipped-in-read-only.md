# A temporary table outlived its `ON COMMIT`, if its transaction had become `READ ONLY`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (endings.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `SET TRANSACTION READ ONLY`, the rows of a table with `ON COMMIT DELETE ROWS` were committed, and one with `ON
COMMIT DROP` stayed.

**Cause.** The actions were left out in a `READ ONLY` transaction, as if it could not have written before.

**Fix.** They always run. Where nothing was written they find nothing to do.

**Cost.** A `READ ONLY` transaction of a connection that has such tables reads them at its `COMMIT`.
