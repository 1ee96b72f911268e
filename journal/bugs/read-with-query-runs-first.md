# A `WITH` query that writes, and has several readers, ran whole before them

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWithQueryWritesEachRowAsItIsRead` and `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `WITH gone AS (DELETE FROM t RETURNING n) SELECT remaining() FROM gone UNION ALL …` a volatile function found all rows
gone at its first call. In PostgreSQL one is gone. The same held if the reader was a subquery or another `WITH` query, and for a query that
only calls a volatile function. The triggers of two writes fired in another order.

**Cause.** Rows are pushed to a reader, so a query could not stop and go on for another. All `BEFORE` triggers for statements fired first,
and all `AFTER` ones last.

**Fix.** If a statement has a volatile function, a trigger, a cascade, a lock or a sequence, each of its `WITH` queries that writes or calls
such a function is a coroutine. It makes a row when the first reader comes to it, and ends with the statement, however that ends
(`TestSuspendedWithQueryEndsWithItsStatement`). Each write fires its own triggers for statements. A block that reads such a query, and locks
rows of its table, passes over those that it has written. Any other block does not, since PostgreSQL's join may come to the row first.

**Cost.** A goroutine and 64 KiB of the statement's memory for each such query. A statement with one that writes keeps its result in memory.
If it also has an `AFTER` trigger, it fetches no keys in batches.
