# A query that waits for a lock after a savepoint outlasts its timeouts

- **Kind:** promise
- **State:** open
- **Test:** `TestLockTimeoutRunsOnceForAQueryWithASavepoint` in `internal/harness/sim`
- **Found by:** a review of [another fix](lock-wait-after-a-savepoint-says-catching-up.md), on real processes

**How it showed.** One query had `BEGIN`, `SAVEPOINT`, `FOR UPDATE` and `COMMIT`, and its row stayed locked. Under a `lock_timeout` of 3 s it got 55P03 after 6.8 s, as in 0.1.0.
Under one of 9 s it got that after 18.7 s, and one that also drew from a busy sequence got its row after 25 s.
Under a `statement_timeout` of 9.5 s it got 55P03 after 10 s. That takes a limit between about 9 and 10 s, and came with the other fix: the sleep that it removed was ended by the timer.

Beside others that drew from its sequence, such a query sometimes got its 55P03 with its transaction ended, so that its client could not go back to the savepoint. A handler then did not keep the error from the client either. Nothing was stored.
The cause of that was not traced. The test shows only the `lock_timeout`.

**Cause.** The query is repeated as an open transaction, so that its client can go back to the savepoint. The repeat waits for the row anew, and starts `statement_timeout` anew.

**Fix.** None yet. To keep the timer running through the repeat would give 57014 to a query that fails for another reason after more than half of its limit.
The repeat should be given the timeouts that the first run has met, as each pass of a statement is. That was not tried.

**Cost.** None.
