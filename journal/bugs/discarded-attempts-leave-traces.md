# An attempt that did not count left traces

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestReplayMustRepeatTheNoticesOfDeferredTriggers` and others of `attempts_test.go` in `internal/sql/session`; `TestNotificationThatWasRolledBackLosesItsPlace` in `internal/txn`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A replay committed other values than a deferred trigger's notice had shown (`replay-commits-other-than-notice`). A replay kept an advisory lock that only it had taken, or met a nil pointer after taking one (`replay-lock-closes-connection`). `currval` and `tidewater.last_transaction()` described a discarded attempt. A notification that had been rolled back kept its place in the order. A failed transaction kept its advisory locks until `ROLLBACK`.

**Cause.** Each is state outside the transaction's writes, which nothing took back or compared.

**Fix.** A replay must repeat the notices of its deferred triggers, and may not take or release a lock. Beside an adjudicator it must draw as many values as the attempt before it, or else its gateway replays it. The last transaction is noted only once an attempt has counted. A notification gets a new place when it is sent again, and an error at once releases the locks that no savepoint could bring back.

**Cost.** A replay that would send other notices, or take a lock, now gets 40001. Programs carry a digest of those notices and the count of values drawn, which is a change of the protocol between nodes.
