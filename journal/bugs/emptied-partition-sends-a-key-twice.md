# A commit that empties a partition and its table in turn stops a subscriber

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a test of the core on real processes

**How it showed.** Under `publish_via_partition_root`, a small commit inserted a key, emptied the partition and then its table, and inserted the key again. The subscriber got both insertions before the `TRUNCATE`, and stopped at the duplicate.

**Cause.** `inRounds` counted each table's emptyings back from the end. A partition's own are not sent, so its count and that of its table did not match.

**Fix.** One rule for small and large commits: if a commit empties a partitioned table, it sends no row that it has itself removed by emptying or dropping a partition. `inRounds` no longer knows of partitions.

**Cost.** A reader no longer sees those short-lived rows in a small commit.
