# The archive got a gap from one failed sync, or from a disk that was unmounted

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNameCountsOnlyOnceItsFolderIsSynced` in `internal/server/backup/place`, and `TestNoFileIsStoredBeneathADiskThatIsUnmounted` and `TestArchiverThatResumesKeepsToItsDisk` in `internal/server/backup`
- **Found by:** two testers

**How it showed.** The archiver told the cluster that a file was stored, and the logs were trimmed. Once the disk was mounted again, the file was not there.

**Cause.** After the sync of the folder had failed, the next try found the name taken, and took that for success. And while the disk was unmounted, the archiver made its folder anew in the bare mount point.

**Fix.** A name whose folder could not be synced is removed, and one that is found is synced. Before and after each file, the archiver sees that its path leads to the same folder as before, or to one that has the last file. It waits otherwise, as for any failure of its storage.

**Cost.** Three more looks at the folder for each file. An archiver that starts while the disk is unmounted cannot tell, and says that a new archive has begun.
