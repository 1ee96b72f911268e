# A deferred trigger that took a lock closed the connection, or read an old snapshot

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeferredTriggerMayTakeALock` in `internal/sql/session`; `TestContract/LockOfADeferredTriggerMovesTheSnapshot` in `test/e2e`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With a transcript, `COMMIT` met a nil pointer. Without one, the trigger got its lock and then missed what the lock's last holder had committed.

**Cause.** The way to commit was chosen before the triggers ran, and a lock ends the transcript. The triggers did not run as a statement that locks.

**Fix.** The way is chosen afterwards, and deferred triggers wait for their locks and move the snapshot like any statement.

**Cost.** A deferred trigger that locks rows now takes a round trip for that, and may be run more than once.
