# `tidewater check` did not judge row locks for 30 s after any fault

- **Kind:** test
- **State:** mended
- **Test:** `TestLocksAreJudgedSoonAfterAFault` in `internal/harness/check/judge`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Its faults follow each other more closely than that, so in a run with faults its rules for turns, `NOWAIT` and `SKIP
LOCKED` hardly ever applied.

**Cause.** The adjudicator goes back to its best site some time after a fault, and that used to lose locks.

**Fix.** A hand-off now [passes them on](writer-passes-a-reservation.md). So the judge excuses only a transaction that was open during a
fault, as the contract does, and allows 3 s for a lost node's locks to go. Five saved histories with some 170 faults pass.
At first it also excused a lock that was ignored before its holder met a fault. Now only an earlier fault counts.

**Cost.** None.
