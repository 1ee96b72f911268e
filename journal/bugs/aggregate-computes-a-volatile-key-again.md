# An aggregate's argument computed a volatile `GROUP BY` key again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestAggregateTakesTheValueOfAVolatileKey` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `SELECT nextval('s'), max(nextval('s')) FROM t GROUP BY nextval('s')` gave 1 and 2 for its first group. PostgreSQL 15
gives 1 and 1.

**Cause.** [A volatile key was shared](volatile-key-is-computed-again.md) only with what is computed after the grouping.

**Fix.** `shareKeys` covers an aggregate's arguments, order and filter too.

**Cost.** None.
