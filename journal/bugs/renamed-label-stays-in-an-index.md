# After RENAME VALUE an index missed its rows, and a unique one took duplicates

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestIndexOfAnEnumExpressionFollowsARenamedLabel` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A table with no column of an enum had an index on an expression that gives one. After `ALTER TYPE … RENAME VALUE`, a
lookup by that expression found nothing.

**Cause.** An entry holds its label, and only tables with a column of the type were rewritten. Even those compiled an index's functions with
the old labels.

**Fix.** The renaming is stored first. Then each table is rewritten that has such a column, or an index that names the type or calls a
function that gives it.

**Cost.** Those tables are rewritten too.

**Repair.** Drop such an index and create it again. A unique one then reports any duplicates.
