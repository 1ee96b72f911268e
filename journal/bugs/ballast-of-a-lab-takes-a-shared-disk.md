# The ballast of a lab's nodes took their shared disk

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodesOfOneHostShareTheirBallast` in `internal/server/node`
- **Found by:** a review of an earlier fix, with scripts on real processes

**How it showed.** An empty lab of nine nodes, with 2 GiB free of 4, refused its first row with 53000. No release had this.

**Cause.** Each node kept [the ballast](full-disks-cannot-drop-a-table.md) of a whole disk, so nine could take 4.5 GiB.

**Fix.** The nodes that have one host in the cluster file divide the limit of 512 MiB.

**Cost.** Nodes of one host keep less aside, even if each has a disk of its own.
