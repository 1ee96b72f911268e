# A backup to S3 could replace an earlier one

- **Kind:** lost data
- **State:** mended
- **Test:** `TestBackupRunbook` in `test/clients`, and `TestNoFileIsReplacedOnADiskWithoutLinks` in `internal/server/backup/place`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** With credentials that may only write, a repeated name destroyed the earlier backup. Of two backups that overlapped, both reported
success and one was gone.

**Cause.** The upload asked once, at its start, whether the name was free, and took 403 for yes. On a file system without links, the renaming had the
same race.

**Fix.** The request that names the object has `If-None-Match: *`. The client library drops that header from an upload in parts, so we send the parts
ourselves. An object carries its upload's token, by which a repeat after a lost answer knows its own. Without links, writers take turns.

**Cost.** One more request for each file. Storage that ignores the header needed [more](backup-is-replaced-where-conditions-are-ignored.md).
