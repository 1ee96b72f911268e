# A setval took effect after its error, or after its lock had gone

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalThatFailedDoesNotLandLater` and `TestHolderThatHasLostItsRowSetsNoSequence` in `internal/harness/sim`, and `TestFormerHolderOfALockSetsNoSequence` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** A `setval` at a site that was cut off got 57P03. The client repeated it elsewhere, and drew five ids. When the cut healed the first one committed, and those ids were given again.
A frozen node's `setval` also committed after its advisory lock had gone to another site.

**Cause.** It was sent like a claim of values, which may go on after its statement, since at worst that leaves a gap. An adjudicator could run it again on any later state, and it passed no fence.
In one message, the counter was written even if the transaction had failed at its fence.

**Fix.** The statement waits for the fate, and reports 40003 if that is unknown. The transaction is never run again beside an adjudicator, so any draw or `setval` since its snapshot voids it.
It passes the fence of the advisory locks, and confirms the row locks once it has its snapshot.

**Cost.** `statement_timeout` cannot end a `setval` that has been submitted, as for a commit. On a busy sequence it takes up to two more round trips.
