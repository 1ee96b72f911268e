# DROP COLUMN silently dropped a check or an index of the whole row, and valid drops were refused

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (migrations.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `CHECK (t IS NOT NULL)` was gone after any column of `t` had been dropped. `DROP FUNCTION … CASCADE` and `DROP SCHEMA … CASCADE` failed if a table had both a
generated column and another expression that needed the function. `DROP a, ALTER c TYPE … USING a` checked the new rows against the constraints of `a`.

**Cause.** A whole row counted as a use of each column. A cascade rewrote a table as soon as it had lost one column. A column that a `USING` needed kept its constraints until it went.

**Fix.** Only a column that is named counts. A cascade rewrites each table once, at its end. Constraints and indexes go before the types change.

**Cost.** None.

**Repair.** Add such a check or index again.
