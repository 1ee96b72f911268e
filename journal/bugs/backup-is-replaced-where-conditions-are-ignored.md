# A backup replaced another on S3 storage that ignores `If-None-Match`

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoBackupIsReplacedOnStorageWithoutConditions` in `internal/server/backup/place`
- **Found by:** a tester, from the cost of [an earlier fix](backup-to-s3-replaces-an-earlier-one.md)

**How it showed.** With credentials that may only write, a repeated name destroyed the earlier backup. With others, two backups that overlapped both succeeded, and one was gone. Storage that refused the header with the status 400 took no backup of over 8 MiB.

**Cause.** The upload trusted the header unless it got 501, and its look at the name came a moment before the write.

**Fix.** Before it takes its name, a backup makes a tiny object twice, on that condition, to see whether the storage heeds it. We first sent an empty one, and took any error for a yes: a tester then had a backup replaced through a 403 and a 411. If not, credentials that may not read are refused. Others take the name by two small objects, which let at most one of any number of rivals through with plain reads and writes. A listing would have been simpler, but needs one more right. The refusal is known by its code as well as its status.

**Cost.** Credentials must be allowed to write `tidewater.probe`. Each folder of backups has that object, and on such storage each backup has a `.claim`. Rivals may all lose, and the name then stays taken until its `.claimed` is removed. Storage that heeds the header for a small object, and ignores it at the end of an upload in parts, is still trusted.
