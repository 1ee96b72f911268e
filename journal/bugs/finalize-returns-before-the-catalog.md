# `upgrade finalize` and `restore` returned before the catalog had the new format

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCopiesKeepTheirFormatUntilItIsFinalized` and `TestLastReleasesBackupsAndArchiveRestoreWhole` in `test/upgrade`
- **Found by:** fresh testing of the operator's tools

**How it showed.** For up to a second, a script's next statements went by format 9. `DISABLE TRIGGER ALL` on a partition was forgotten, so a later `DELETE` cascaded. An `UNLOGGED` table was published.
The query for indexes that were set aside listed none. Our own tests had waited for the new behaviour, and so hid it.

**Cause.** Each node raised `Catalog.Format` by a poll, once a second, and neither command waited for that.

**Fix.** Both end with the migration, on a fresh snapshot. Their tests now want the very next statement, at another node, to go by the new format.

**Cost.** `upgrade finalize` fails at a node that cannot commit, also if the format has already risen.
