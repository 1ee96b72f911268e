# LOCK TABLE stopped no writer

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLockTableKeepsWritersOut` in `internal/sql/session`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A rollup that takes `LOCK TABLE` as a barrier, to wait for the writers that are under way, missed their rows with no
error.

**Cause.** The lock excluded only other `LOCK` statements, and that of a view not even those of its tables.

**Fix.** A table has a *barrier*, a row that counts how often its lock has begun or ceased to exclude writers. It changes in the same commit
as the lock. Every statement that writes reads it before it computes a row, and is checked for it. If it is closed, the writer takes `ROW
EXCLUSIVE` in the ordinary queue, which brings order, deadlock detection and revocation with it. The row is in the table of the schema,
which every gateway caches and every adjudicator owns. To read the lock's own row instead would have cost holds, and each waiter would have
aborted all writers. An open transaction makes the checked read only at its commit, or it would conflict with its own `LOCK`.
`LockedTableStandsStill` of `TestContract` in `test/e2e` tries it across sites.

**Cost.** One more key in a request for each table that it writes. A writer that meets a lock takes two more commits, and gets 55P03 after 8
s without a `lock_timeout`; one that is interactive and under way gets 40001. So a role that may update a table can now hold up its writers,
as in PostgreSQL, and a holder whose node is lost does so for 12 s. A row of some bytes stays for each table that has ever been locked.
The preamble of a program may have the time of its last attempt, which needs format 6.
