# A second loss of the adjudicator met a successor with no rows

- **Kind:** promise
- **State:** mended
- **Test:** `TestSecondLossOfTheAdjudicatorFindsAWarmSuccessor`, `TestFormerAdjudicatorCatchesUpOnAnEpochInWhichItDidNotVote` and `TestHeirIsWarmOnlyOnceItsScansHaveEnded` in `internal/harness/sim`
- **Found by:** `tidewater drill` at 100,000 commits a second

**How it showed.** The first loss cost 0.4 s, and one that came seconds later up to 1.3 s, or a backlog of 25 s.

**Cause.** Only the standby kept the rows at home. A node that had them, and had missed an epoch, could not get that epoch's log, and dropped them. An idle heir with no rows said that it was warm.

**Fix.** [Every voter at home keeps the rows](../second-loss.md), and asks another holder for a stretch of the log that it lacks.

**Cost.** One more node follows the log into memory, for about 1.3 µs a commit.
