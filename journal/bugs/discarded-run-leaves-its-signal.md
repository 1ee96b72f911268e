# A signal, or a `false` of `tidewater.outcome`, stands although its run is thrown away

- **Kind:** promise
- **State:** open
- **Test:** `TestRunThatIsThrownAwaySignalsNobody` in `internal/sql/session`
- **Found by:** a reading of what discarded runs leave behind

**How it showed.** A one-message `UPDATE … RETURNING pg_terminate_backend(…)` conflicted, and its next run found no row. The connection had been ended all the same.

**Cause.** Both [act at their call](rerun-signals-again.md), on a fresh snapshot and with the run's locks. A commit that overlaps the run can still abort it.

**Fix.** None. Neither can wait for the commit: the transaction may wait for the signal's target to go, and a `false` must be final before it is used. To lock all that the run has read first would let a reader stop writers. Lock the row `FOR UPDATE` before the call.

We tried a gate at the end of each attempt, which gave 40001 if the attempt had not come to every signal that an earlier one had sent. The test then passed, but the connection had still been ended,
and a one-message transaction is promised never to get 40001. So we took it out.

**Cost.** None.
