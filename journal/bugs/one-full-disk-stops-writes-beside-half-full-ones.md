# One full disk stopped all writes if stores took over half of the others

- **Kind:** promise
- **State:** mended
- **Test:** `TestWhoseDiskLimitsTheCluster` in `internal/base/cluster`
- **Found by:** a review of an earlier fix, with scripts on real processes

**How it showed.** The stores of two sites took over half of their disks, which had room left. Something else filled the third site's disk, and every write got 53000. No release had this.

**Cause.** A full disk [limits the cluster](full-disks-cannot-drop-a-table.md) if fewer than two sites have another. That count left out every disk that was mostly rows.

**Fix.** Such a disk counts for its site too.

**Cost.** None.
