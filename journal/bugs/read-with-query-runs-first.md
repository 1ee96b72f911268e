# A `WITH` query that writes, and has several readers, runs whole before them

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestWithQueryWritesEachRowAsItIsRead` in `internal/sql/sqltest`

**How it showed.** In `WITH gone AS (DELETE FROM t RETURNING n) SELECT remaining() FROM gone UNION ALL …` a volatile function finds all rows
gone at its first call. In PostgreSQL one is gone. The same holds if the reader is a subquery or another `WITH` query. PostgreSQL's manual
calls the order unpredictable, and without volatile functions, triggers or row locks nothing can tell.

**Cause.** Rows are pushed to a reader, so a query cannot stop and go on for another.

**Fix.** [Pushing each row as it is written](unread-with-query-runs-first.md) mended the case of one reader in the statement's `FROM`. It
did not mend a chain of `WITH` queries, whose readers count as subqueries, and cannot serve two readers. What is left to try is a coroutine,
as for a cursor, that may go on at any depth of its statement.

**Cost.** None.
