# A `FOR` loop that left at its first row had drawn a value for every row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLoopTakesTurnsWithAFunctionThatOnlyDraws` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Its query called a function that only called `nextval`. `currval` then gave 100, where PostgreSQL 15 gives 1.

**Cause.** A query [took turns with the loop](loop-runs-its-query-first.md) if it drew values itself, or if its functions used tables.

**Fix.** It does so too if a function that it can reach draws a value, takes an advisory lock or the like.

**Cost.** The body of such a loop has the limits of any other that takes turns.
