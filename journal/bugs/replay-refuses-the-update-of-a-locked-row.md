# Under replay, the UPDATE of a locked row that had changed got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockedRowIsUpdatedUnderReplay` in `internal/harness/sim`
- **Found by:** a review that ran the same statements on 0.1.0 and on a later build

**How it showed.** With `tidewater.replay` and a cursor open, `SELECT id … FOR UPDATE` of a changed row passed, and `UPDATE … SET n = n + 1` of it got 40001. 0.1.0 committed.

**Cause.** [An earlier fix](locked-row-is-shown-as-it-was.md) refused every read of a changed column of a locked row, also if the client was shown nothing of it.

**Fix.** A statement that gets such a row by its key, or by a scan, is run on the snapshot, and with the row as it is (`txn/bothways.go`). It stands if both show the same, and write the same to all other rows.

**Cost.** Such a statement is run three times. It still gets 40001 if it finds the row [by an index](replay-refuses-an-index-of-a-locked-row.md), or puts a changed column into an index or another row.
