# A setval that waited for its run was made twice, or too late

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLockingPortalSetsASequenceOnceForEachRowThatIsFetched`, `TestSetvalRepeatsNothingThatIsDrawnAfterItsCall` and `TestLateSetvalIsNotMadeTwice` in `internal/sql/session`, and `TestUndoneRestartDoesNotConflictWithItsOwnDraw` in `internal/harness/sim`
- **Found by:** a review of a fix, and a test of real processes against 0.1.0. No release had it

**How it showed.** A statement that locked, and was fetched with a row limit, made its `setval` twice, and also for rows that were never fetched.
A long `DO` block set a sequence to the highest id, and the ids that others drew while it ran were given again.
A transaction that undid a `RESTART` and then drew a value got 40001 at every try.

**Cause.** [The fix for discarded runs](discarded-run-sets-a-sequence.md) took the run in which a portal learns its locks for one that counts. It also made a `setval` at the end of its statement, whatever had been drawn since the call.
And a `RESTART` left a checked read of the counter, which the transaction's own claim then spoilt.

**Fix.** That first run is a rehearsal. A held `setval` commits only if the counter has not moved since the call. Otherwise the statement, which has its locks by now, makes one more pass in which it takes effect at once. A `RESTART` relies on its writes alone.

**Cost.** Such a statement is run twice if its sequence is busy or has a `CACHE`. If the snapshot cannot move, the second run [can get 40001](late-setval-on-a-held-snapshot.md).
