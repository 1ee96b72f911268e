# A row that moved to another partition was inserted before it was deleted

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a black-box test of 8a43593f, on real processes

**How it showed.** Under `publish_via_partition_root`, a subscriber with one table for all partitions stopped with 23505.

**Cause.** Changes were ordered within each partition alone.

**Fix.** Partitions that go out as their table are ordered together.

**Cost.** A large commit of such partitions is read two to four times.
