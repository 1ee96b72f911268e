# A dump gave a materialized view the column names of its query

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDefinitionOfAMaterializedViewHasItsColumns` in `internal/sql/sqltest`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** Names from a column list or from `RENAME COLUMN` were lost. The dump did not load, or had `credit` and `debit` on each other's values.

**Cause.** The definition took the names from the stored query's own list, which only a plain view has.

**Fix.** It takes them from the relation, whatever its kind.

**Cost.** None.
