# A large commit that never happened made a returning adjudicator lose small updates

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTableNeverContradictsTheDatabase` and `TestTableAnswersNothingAfterABreach` in `internal/adjudicator/rowtable`; `TestAdjudicatorThatReturnsServesNoOldRow` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** A large `UPDATE` was at its `COMMIT` when the adjudicator was paused, and got 40001. Two small credits were acknowledged meanwhile. When the role came back, the second was lost.

**Cause.** On waking, the deposed adjudicator linked the large commit at the present time, and `Rewind` left that in the table. The successor's commits had lower timestamps, so their records
were void at birth. Each write then added another record for its key. When the sweep had ended they all came alive, and the oldest was found first.

**Fix.** `Rewind` forgets the large commits above the cut. A write or a fill removes a void record before it adds its own. The table checks that a key has one record, and that no new record is void.

**Cost.** As for [the other loss](replaced-adjudicator-undoes-a-large-commit.md).
