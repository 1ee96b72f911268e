# Transactions that each took one advisory lock met a deadlock

- **Kind:** promise
- **State:** mended
- **Test:** `TestRunWaitsWithNoLockThatOnlyADiscardedRunWanted` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** The lock's key came from a row that each of them changed. Some got 40P01, which PostgreSQL cannot give there.

**Cause.** A statement that was run again waited for the new key while it kept the old one, until its request ended.

**Fix.** Before it waits, a run gives up the locks that only discarded runs have wanted.

**Cost.** A round trip for that release.
