# A slot's memory grows with the rows of one large commit

- **Kind:** promise
- **State:** open
- **Test:** `TestSlotsMemoryDoesNotGrowWithACommit` in `internal/sql/replication`
- **Found by:** a review of the fixes since 0.1.0

**How it showed.** A decoder held 1.0 MB for a commit in which 10,000 rows passed unique values to each other, and 8.7 MB for one of 100,000. At that rate the largest commit takes
several hundred megabytes for each slot that reads it, and no budget counts them. No node has been seen to fail from it. Other large commits take less, or nothing for each row.

**Cause.** Values go to a scratch file, but [an entry for each such row](../replication.md#within-one-large-commit) stays in memory, since the steps come in another order than the net changes.

**Fix.** From format 11 such a commit has [a journal](../every-change.md), which is read in one pass and takes nothing for each row. So has [every large commit](../large-commits-in-order.md) of a published table. Older commits are read as before. For those three ways were weighed, and none was built.

- A budget would stop a slot for good at a commit that exceeds it.
- `rowMap` keeps its writes on disk, but about 13 bytes for each in memory. A row would need three or more, so that would halve the growth, for a read of the disk at each step.
- To sort the steps on disk by row, merge them with the net changes, and sort them back would bound it. That rewrites the code that orders a subscriber's changes, where a slip gives a wrong copy.

**Cost.** None.
