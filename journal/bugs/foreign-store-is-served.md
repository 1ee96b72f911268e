# A disk that was abandoned, or was another cluster's, was served as this cluster's

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFilesOfAnotherClusterAreRefused`, `TestFilesOfAnotherNodeAreRefused`, `TestClusterIsNotFoundedOnAnothersLog`, `TestAbandonedDiskIsRefusedAfterItsNodeWasRemoved`, `TestEachFileFromBeforeTheAbandonmentIsRefused` and `TestNodeThatCameAfterAnAbandonmentOutlivesItsControlFile` in `internal/harness/sim`; `TestDataFolderOfFormat4IsRead` in `internal/server/node`
- **Found by:** the outside review of 0f3ed47

**How it showed.** foreign-store-is-served: a node with another cluster's folder and an empty file `control` joined, and served that cluster's rows. foreign-log-stops-cluster: a new cluster was
founded on an old `log`, and stopped for good at its first fail-over. abandoned-disk-comes-back: an abandoned node that ran while it was removed was later added with its old disk.
The other way round, a node that came after an abandonment was refused if its `control` was damaged, and an emptied one if an abandoned mate started beside it.

**Cause.** Only `control` said which cluster and generation a disk was of, and a node that was no member took on any generation.

**Fix.** Each log segment and the store's checkpoint name their node, cluster and generation too. A node does not start if its files disagree. It joins only the cluster that wrote them, and only if the earliest is from after it was last abandoned or added.
One that is no member takes on no new generation. No cluster is founded while a node has another's files, and a node tells a blank mate of its epoch only once it reaches another site.

**Cost.** Format 5, on disk and between nodes. Folders of format 4 are read, if their `control` is intact and of that time too; the upgrade needs all nodes stopped at once, and has no way back (docs/operate/runbook.md).
A node that is removed and added again needs an empty folder if anybody has been abandoned since its oldest file was written.

**Repair.** If a node may have been given such a disk under format 4, empty its data folder, one site at a time, each once the cluster is healthy. Commits that read its rows may rest on them; `tidewater.changes` lists the commits of that time.
