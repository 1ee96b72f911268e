# `LOCK TABLE` missed a partition that was newer than the snapshot

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TableLockCoversNewPartitions` of `TestContract` in `test/e2e`
- **Found by:** a tester, with a script on real processes

**How it showed.** A job read a partitioned table, a partition was attached, and the job took `LOCK TABLE … IN SHARE MODE`. Its sum lacked that partition's rows, and writers that named the partition did not wait. A partition could also be dropped, detached or attached under the lock.

**Cause.** The lock took the partitions of the snapshot's catalog, and compared only the table's own ID with the newest.

**Fix.** Once it has the table, the lock takes the partitions of the newest catalog too. Another set of partitions counts as a write of the table, so a serializable holder sees it or gets 40001. To add or remove a partition waits like any writer of its table.

**Cost.** Those schema changes can get 55P03 beside a long `LOCK TABLE`, where PostgreSQL would have them wait too.
