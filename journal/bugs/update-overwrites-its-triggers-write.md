# An UPDATE undid what its own trigger had done to a later row

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A trigger on one row moved 10 cents to another. The statement then wrote that row from its older value, and the
cents were gone.

**Cause.** Only the columns that the statement did not set were brought up to date. A row that had been deleted was passed over in
silence.

**Fix.** Before it updates or deletes a row, a statement that calls out checks that the row is as it saw it. Otherwise it fails
with 27000, as in PostgreSQL.

**Cost.** Such statements now fail. Use an `AFTER` trigger.

**Repair.** `tidewater.changes` shows what such a statement did, as far back as it reaches, and a backup has the older rows.
