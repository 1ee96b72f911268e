# A backup that passed its check restored to a broken schema

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`; `TestCheckFindsAFlawInAnOldBackupsSchema` in `internal/server/backup`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A lasting table's trigger and index called functions in `pg_temp`. After a restore the table took no writes. Also, an earlier
release restored a newer backup without complaint, and left out what it did not know.

**Cause.** A backup leaves out temporary objects, and kept what depended on them. Its format's number had not risen with the catalog.

**Fix.** No lasting object may depend on a temporary one (0A000). `backup check` fails on a catalog with flaws, and names them. A restore names them
and goes on.

**Cost.** PostgreSQL allows such a dependency, and drops the lasting object with the connection. Backups have format 2, and those of format 1 still
restore.

**Repair.** Restore, and drop each trigger, index, check or default that `tidewater backup check` names.
