# `pg_terminate_backend` ended the connection of a row that `SKIP LOCKED` skipped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestContract/RowThatIsSkippedEndsNoConnection` in `test/e2e`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `SELECT pg_terminate_backend(pid) FROM workers FOR UPDATE SKIP LOCKED` gave no rows, and the worker that had its row locked lost its connection.

**Cause.** As in [discarded-attempt-forbids-name](discarded-attempt-forbids-name.md): a run that took rows to be free, or had a stale snapshot, did what cannot be taken back.

**Fix.** Such a run is ended before it signals, and is made again with its locks and a fresh snapshot.

**Cost.** Such a statement gets its rows one by one. Each run [used to signal the earlier rows' connections again](rerun-signals-again.md).
