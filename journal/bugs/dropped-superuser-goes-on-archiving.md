# A dropped superuser went on getting commits as an archiver

- **Kind:** security
- **State:** mended
- **Test:** `TestDroppedSuperuserGetsNoLaterCommit` in `internal/server/backup`
- **Found by:** a black-box test of 8a43593f, on real processes

**How it showed.** A row that was stored 15 s after `DROP ROLE` reached its archive. At a node that lagged, such a role took a fresh backup.

**Cause.** The role was checked once, as the request began, by the site's snapshot.

**Fix.** It is checked again after each read of the logs, and in the transaction of a backup or of a table's restore.

**Cost.** One read for each 50 ms of an archiver that is not `tidewater`.
