# A signal, or a `false` of `tidewater.outcome`, stood although its run was thrown away

- **Kind:** promise
- **State:** mended
- **Test:** `TestRunThatIsThrownAwaySignalsNobody` and `TestSignalIsSentOnceItsRunCounts` in `internal/sql/session`, `TestHeldActDoesNotWaitForATurn` in `internal/harness/sim`,
  and `RunThatIsThrownAwayForbidsNoName` and `HolderIsEndedAndItsLockTaken` of `TestContract` in `test/e2e`
- **Found by:** a reading of what discarded runs leave behind

**How it showed.** A one-message `UPDATE … RETURNING pg_terminate_backend(…)` conflicted, and its next run found no row. The connection had been ended all the same.

**Cause.** Both [acted at their call](rerun-signals-again.md), on a fresh snapshot and with the run's locks. A commit that overlaps the run could still abort it.

**Fix.** A run now only notes them. A `false` need be final only when somebody sees it. So a one-message transaction that writes forbids the names among its own writes, and conflicts with a commit of any of them.
One that only reads, and a statement that locks, forbid them once their last run has ended, and run again if one has committed meanwhile.

A one-message transaction sends its signals when its answer counts, or may. But it may go on to wait for a target to go, and to hold them back for good made `SELECT pg_terminate_backend(…); LOCK …` fail with 55P03. So it sends them
before it asks for a lock, when its commit meets one, before it sleeps or looks at other connections, and after a second of waiting for its turn. [That leaves a part](signal-before-a-wait-stands.md).

We tried a gate at the end of each attempt, which gave 40001 if the attempt had not come to every signal that an earlier one had sent. The test then passed, but the connection had still been ended,
and a one-message transaction is promised never to get 40001. So we took it out.

**Cost.** A signal can come a round trip later, or a second. A commit that holds one back, and meets a lock, takes a round trip more.
Names are still forbidden at once before format 11, whose nodes would take them for the commit's own. [Two more exceptions have since gone](lost-run-forbids-a-name-before-an-act.md).
