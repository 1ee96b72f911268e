# `REINDEX` failed on a constraint that had been dropped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNoSchemaChangeNoticesAReindex` in `internal/sql/engine`
- **Found by:** a review of the change before its release

**How it showed.** During a `REINDEX TABLE`, another client dropped a unique constraint and inserted a duplicate. The `REINDEX` got 23505, which
tells an operator that an index has been corrupt.

**Cause.** Only the last step asked whether the index was still there. The batches went on filling its twin.

**Fix.** Every step asks, and the statement starts again with the indexes that are left.

**Cost.** None.
