# An aggregate's argument computes a volatile `GROUP BY` key again

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestAggregateTakesTheValueOfAVolatileKey` in `internal/sql/sqltest`

**How it showed.** `SELECT nextval('s'), max(nextval('s')) FROM t GROUP BY nextval('s')` gives 1 and 2 for its first group. PostgreSQL 15 calls the function once for each row, and gives 1 and 1.

**Cause.** [A volatile key is shared](volatile-key-is-computed-again.md) with what is computed after the grouping, and not with the aggregates' arguments.

**Fix.** None was tried. `shareKeys` could cover those too, if each row's key is always computed just before them. Until then, compute the key in a subquery.

**Cost.** None.
