# A request that had waited for an advisory lock was answered only after 14 s when the cluster stalled

- **Kind:** promise
- **State:** mended
- **Test:** `TestAdvisoryLockAnswersInTimeThoughTheClusterStalls` in `test/e2e`; also `TestRequestHasOneDeadlineInAStall` in `internal/harness/sim`, and `TestWaitForALockEndsInTimeOnAStalledNode` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Under a lock_timeout of 5 s, `SELECT pg_advisory_lock(k)` waited in line, two sites were lost, and its 40003 came after
14.0 s.

**Cause.** Each transaction and wait inside a request had a deadline of its own: the queue 5 s, and the run after it 9 s. So had a claim of
a sequence, LISTEN, the steps of a schema change, and each statement of a message.

**Fix.** The context of a request tells its age. Once it is 9 s old and the frontier has stood still for 2 s, whatever it waits for is given
up. A node that makes progress gives up nothing, and a request that has outlived 10 s so has only the deadlines of its later parts. So a
stall that begins in the last 2 s of the ten is answered 2 s later.

**Cost.** A request that is 9 to 10 s old does not outlast a pause of over 2 s.
