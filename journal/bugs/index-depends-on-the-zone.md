# An index could depend on its writer's time zone, or on an enum's last label

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestIndexCannotDependOnTheZoneOrOnAnEnumsBounds` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** An index or a generated column was accepted that compares a `date` with a `timestamptz` by `IS DISTINCT FROM` or `CASE`,
or calls `enum_first`, `enum_last` or `enum_range`. Its entries then went by each writer's zone, or were outdated by `ADD VALUE`.

**Cause.** Those two constructs hide their comparison, whose volatility was lost. The three functions were compiled as constants.

**Fix.** All count as stable, and get 42P17 there, as in PostgreSQL.

**Cost.** A table that already has such an index or column gets 42P17 for its writes.

**Repair.** Drop the index, or the column's expression.
