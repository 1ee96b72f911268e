# A node that started on a failing disk denied commits that it had, or vouched for some that it had not

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSegmentThatCannotBeSyncedOrOpenedIsNotSkipped` in `internal/storage/commitlog`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In reading the code. Each case then got a test.

**Cause.** A segment whose sync failed at the start was skipped, and could then be overwritten. So was one with a single unreadable
sector (`TestUnreadableSectorCostsOnlyItsEntries`). After a failed sync, the next process read pages that Linux had dropped from its
writes and kept in its cache (`TestRestartReadsTheDiskAndNotThePageCache`). Any other file in the folder `log` was deleted as a
segment without a header (`TestFilesThatAreNoSegmentsAreLeftAlone`).

**Fix.** The node tries again until every segment can be opened and synced. An unreadable sector is damage like any other. Each file
is dropped from the page cache before it is read. Only files that are named as segments are looked at, and no name is used twice.

**Cost.** A start reads the logs from the disk, and not from the cache. A node with a segment that never syncs does not start.
