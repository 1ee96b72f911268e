# Some queries locked other rows than in PostgreSQL

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestQueryLocksTheRowsThatPostgreSQLDoes` and `TestQueueInASubqueryConflictsOnlyOverWhatRejectedARow` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** `WHERE id = $1 AND tenant = $2 FOR UPDATE` locked another tenant's row. A query for one row of a view with `FOR UPDATE` locked all rows. Those that `OFFSET` passed over after a sort were not locked.

**Cause.** Each put the lock at another place among the operators than PostgreSQL does.

**Fix.** A read by key locks only if no condition is left. A view or a subquery without `LIMIT` locks after its reader's conditions, unless it is a security barrier or has a volatile column. Locks come before `OFFSET`.
Under `SKIP LOCKED`, a row that the reader rejects is read only in the columns that decided so. Without that, a review found, the workers of such a queue aborted each other.

**Cost.** A read by key with a further condition is no longer a typed program. Nor is one in a locking subquery, which a review found to ignore its reader's conditions.
