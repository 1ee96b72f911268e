# Backups and archives of 0.1.0 can join two histories

- **Kind:** lost data
- **State:** limit
- **Test:** `TestFilesThatNameNoEpochAreNotJoinedAcrossHistories` in `internal/server/backup`
- **Found by:** a review, as the rest of [an earlier bug](archive-joins-two-histories.md)

**How it showed.** All data folders were put back from copies while a 0.1.0 archiver went on. A restore from its files has commits of both histories.

**Cause.** Those files have the cluster's id, its generation, timestamps and new values. All of these come back with the folders.

**Fix.** None is possible for files that exist. We looked for a sign in their content. A write has no old value, and does not say whether it inserts or updates, so any sequence of writes of a table with no index is that of some one history. A tester pointed out that an index's entries or a catalog can contradict each other. That would show some joins, and was not built. A pause in the timestamps is the same as that of any restart. To refuse all such files would lose every sound backup of that release.

**Cost.** None. Files that 0.2.0 or later has written since its upgrade was finalized name their epochs.
