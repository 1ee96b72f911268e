# A `WITH` query that writes, and is read, runs whole before its reader

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestWithQueryWritesEachRowAsItIsRead` in `internal/sql/sqltest`

**How it showed.** In `WITH gone AS (DELETE FROM t RETURNING n) SELECT remaining() FROM gone` a volatile function finds all rows gone at its
first call. In PostgreSQL one is gone. Its manual calls the order unpredictable, and without volatile functions, triggers or row locks
nothing can tell.

**Cause.** The query's rows are kept for its readers, and are all made at once.

**Fix.** [Those that nothing reads](unread-with-query-runs-first.md) now have PostgreSQL's order. Nothing has been tried for the rest. The
write would have to stop between two rows, as a cursor does, go on inside any of its readers, and be finished however they end.

**Cost.** None.
