# One very wide row made scans of other rows slow, or fail

- **Kind:** hang
- **State:** mended
- **Test:** `TestScansOfOtherRowsDoNotReadAWideOne` in `internal/storage/store`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In a lab with `cache_mib = 32`, one row of 60 MB lay among 60,000 narrow ones. A count of the others failed after 9 s,
and a backup took 19 s. In another table it made the count three times slower.

**Cause.** A seek reads the next block of each of Pebble's tables that spans its key. The block with that row is too large for the cache, so
each such seek read and checked it again.

**Fix.** A row of 2 MiB or more gets a table of its own, which other scans pass over by its bounds. The count takes 0.2 s, and the backup
1.1 s.

**Cost.** Up to two more files for each such row. A row that an earlier release wrote gets its table when it is next written. So does one
that a compaction takes up in the moment in which the store opens.
