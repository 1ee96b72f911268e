# ADD PRIMARY KEY undid schema changes that had committed while it ran

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNewPrimaryKeyUndoesNoOtherChange` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After a parent's column was dropped, or a sequence renamed, during the build, the table took no more rows.

**Cause.** The build ends by putting a copy of the definition from its start in the table's place. Each statement had to remember to cancel that copy,
and two did not.

**Fix.** Whenever a catalog is stored, a copy that differs from its table in more than its key and its ids is cancelled, and the build starts again.

**Cost.** None.

**Repair.** `tidewater backup check` names a foreign key that leads nowhere: drop it and add it again. Set a broken default again.
