# Under replay, a locked row that the transaction had written was shown as it was

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowThatWasWrittenBeforeItsLockIsCurrentUnderReplay` and `TestLockedRowIsUpdatedUnderReplay` in `internal/harness/sim`
- **Found by:** a review of the change before its release, with a script on real processes

**How it showed.** With `tidewater.replay`, a client updated one column of a row, and another client changed a second. `SELECT … FOR UPDATE` then showed the second column's old value.
So did a subquery in `RETURNING`, and a read after a return to a savepoint.

**Cause.** [The trial of a statement](replay-refuses-the-update-of-a-locked-row.md) knew the row by its bytes. If it did not recognise those, it was given the old row too, and so agreed with the snapshot.

**Fix.** `asItIs` in `txn/bothways.go` makes it a conflict unless just one value can stand for the row.

**Cost.** Such a statement gets 40001 even if it would have shown nothing of the column.
