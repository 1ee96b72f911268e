# A new archive vouched for a backup that it could not roll forward

- **Kind:** promise
- **State:** mended
- **Test:** `TestNewArchiveReachesBackToNoBackupOfAnotherHistory` in `internal/server/backup`
- **Found by:** a test of the operator's tools, on real processes

**How it showed.** After `member abandon`, a new archive reached back to the last backup, and said that this could be rolled forward. `restore` refused the pair.

**Cause.** The cluster's note of its last backup named no history.

**Fix.** It notes that too, and a new archive begins after a backup of another history.

**Cost.** One row, from format 10 on. A backup from before the upgrade was finalized has none.
