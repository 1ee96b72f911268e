# A function that numbers rows gave one number to all, from a `WITH` query or a join

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `WITH drawn AS (SELECT next_ticket() …) INSERT … SELECT … FROM drawn` inserted duplicates. So did such a
subquery when it was joined to a list.

**Cause.** A `WITH` query of an `INSERT`, and a join's hashed side, were computed to their end before the first row was written.

**Fix.** The only use of a `WITH` query in an `INSERT`'s `SELECT` streams its rows. A subquery that calls a user's volatile
function is its join's first input. One that cannot be, such as the nullable side of an outer join, is still computed first, as it
is when PostgreSQL hashes it.

**Cost.** Such a join may have a slower order.

**Repair.** As for [the first such bug](volatile-function-misses-earlier-rows.md).
