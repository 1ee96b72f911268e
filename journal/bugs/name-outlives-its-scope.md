# A name outlived SET LOCAL and ROLLBACK TO, or went to a driver's lookup

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWhichNameTheNextWriteGets` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** A name that was set by `SET LOCAL`, or after a savepoint that was then rolled back to, named the connection's next transaction. A lookup of types by `WITH RECURSIVE`, as asyncpg sends, took a waiting name and made its outcome true.

**Cause.** The waiting name was kept apart from the settings, and followed none of their rules. Any query with `WITH`, or of over 4 KiB, counted as real work.

**Fix.** A local name ends with its transaction, and gets 25001 if it comes too late for that one. A savepoint keeps the waiting name. A lookup may have `WITH` and 16 KiB, and its plan must name no table of a user's. asyncpg itself was not run.

**Cost.** None.
