# After an upgrade, a generated column kept what the old regular expressions gave

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestGeneratedColumnOfAnEarlierRegexpIsComputedAgain` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `substring(s FROM '\w+')` of `zoé` stayed `zo`, while a new row got `zoé`.

**Cause.** The value is stored, and an upgrade rewrites no rows.

**Fix.** Such a column is marked stale, [as indexes are](index-keeps-old-regexp.md): `plan/stale.go`. No statement finds rows by what is
stored, and a read computes the value, as the table's owner. Constraints and a writer's indexes know only the stored value, so there a row
that differs gets 55000. Any `UPDATE` stores the right value. To rewrite the tables at the upgrade lost: the new values can break
constraints, and would set off cascades that nobody asked for. A pattern that comes from a column counts, also through a user's function.

**Cost.** Two more fields in the catalog. Until the repair, a lookup by the column scans its table.

**Repair.** `SELECT table_name, column_name, generation_expression FROM information_schema.columns WHERE is_generated = 'ALWAYS'` lists the
generated columns. For each that [may not be trusted](upgrade-trusts-a-changed-expression.md), or for all if in doubt, run `UPDATE t SET c = DEFAULT`, and then `ALTER TABLE t
ALTER c TYPE` with the type that it has.
