# A new archive began within a large commit whose first pieces were gone

- **Kind:** promise
- **State:** mended
- **Test:** `TestNewArchiveBeginsAfterALargeCommitWhosePiecesAreGone` and `TestSearchForPiecesTakesAsLongAsTheLogsNeed` in `internal/server/backup`
- **Found by:** a review of the code

**How it showed.** The last backup had been taken while a large commit was sending its pieces, and the logs had been trimmed to a point between the first piece and the backup.
Each new archive reached back to that backup, and stopped at the commit.

**Cause.** A start counted as within the logs if the commits after it were. But a large commit's pieces lie before it.

**Fix.** Before a new archive reaches back, its node reads the first piece of each large commit since the backup. If one is gone, the archive begins at the present, and says so as it does for any backup that is too old.

The search first ended after a second, since we thought that the archiver waits no longer. So on a busy cluster it missed such commits. But the archiver waits for as long as the node lives.

**Cost.** The first file comes only once the logs since the backup have been read.
