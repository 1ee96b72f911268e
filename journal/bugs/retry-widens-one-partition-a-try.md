# At `REPEATABLE READ`, a retry widens its reservation by one partition a try

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryThatStraysIntoAnotherPartitionEachTimeWins` in `internal/harness/sim`
- **Found by:** fresh testing of the core

**How it showed.** Clients that delete the oldest row of a queue of eight partitions needed 6 to 10 tries, with no fault.

**Cause.** A retry [widens](../widening.md) in the tables where it was checked for something unforeseen. At this level scans are not checked, so each try added only the partition of its row.

**Fix.** A try that strays into yet another table counts all that it has scanned.

**Cost.** Writers of those tables wait for such a retry's brief reservation, as they would at `SERIALIZABLE`.
