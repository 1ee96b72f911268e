# READ COMMITTED let some lost updates pass, and a trigger go by an old row

- **Kind:** lost data
- **State:** mended
- **Test:** `TestOnlyABlindWriteOverAnUnseenChangeIsRefused`, `TestSumOfALargeTableIsARead`, `TestUpdateThatMovesARowToAnotherPartitionLosesNoChange` and `TestBeforeTriggerGoesByTheOutcomeOfARival` in `internal/harness/sim`
- **Found by:** schedules of two clients on a lab, before the level was released

**How it showed.** A client read 100, another made that 105, and the client's 90 was committed. That happened if

- the client had written the row, and `ROLLBACK TO` or a caught exception had undone that;
- a cursor showed it the old value after it had written another column;
- it had read the row in an aggregate that the stores computed;
- its update moved the row to another partition;
- a policy named the column, or an arm of its `MERGE` did which was not taken.

Also, an update or a deletion that a `BEFORE` trigger skipped or refused did not wait for an open rival, as it does in PostgreSQL.

**Cause.** A look at a row that the transaction had written was taken to be safe for good, although a write can be undone and a cursor can be older. A move is a deletion and an insertion, and neither checks.
What a statement reads was taken from all of its plan. A row was locked only once its triggers had let it pass.

**Fix.** Such a look has its time, and a later version of the row counts against it. A blind write leaves the earlier look in place. A move is checked as an update, each arm of a `MERGE`
has its own columns, and policies do not count. A scan that is left to the stores counts as a look at its whole table. A row is locked before its triggers run. [The limits that remain](../../docs/use/locks.md#at-read-committed) are stated.
