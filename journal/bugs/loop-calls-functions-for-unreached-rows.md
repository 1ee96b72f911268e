# A `FOR` loop that ended early had called its query's functions for all rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLoopOfADoBlockCallsNoFunctionForRowsThatItDoesNotReach` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `FOR k IN SELECT charge(n) FROM t LOOP EXIT …` charged every row. PostgreSQL charges one in a `DO` block, and ten in a
function.

**Cause.** The query ran to its end before the first turn.

**Fix.** If the loop can be left early, and its query calls a volatile function that uses tables, the query runs as a cursor does, in
PostgreSQL's batches. A `DO` block or a procedure fetches no row ahead, as PostgreSQL does outside a transaction block. `loops.txt` has the
cases. [A later fix](loop-runs-its-query-first.md) does so for all such loops.

**Cost.** A function with such a loop is bound late, even if what it calls uses no table. So it runs only at its gateway.
