# The rows of a dropped table could stay on disk for good after a repair

- **Kind:** promise
- **State:** mended
- **Test:** `TestCopyLeavesNoRowOfADroppedTable` in `internal/storage/store`
- **Found by:** a developer who read the code

**How it showed.** By reading the code. No query can see such rows, but they take room.

**Cause.** A store queues a dropped table, and deletes its rows bit by bit. A copy took the rows that were left and not the queue, both to
the replacement of a damaged store and to another node. And a chunk that was read before the drop could arrive after the deleting was done.

**Fix.** A chunk leaves out the tables that its source has queued. A store that is still being filled keeps its queue, and goes through it
once more when it has all its buckets.

**Cost.** One more seek for each table in a chunk.

**Repair.** A store that has such rows stays larger than those of the other sites. They go when the same rows are next copied from a store
without them, as to a node whose data folder was emptied.
