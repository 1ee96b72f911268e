# A foreign key was validated, and a child had no parent

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestValidationWatchesWritersIfItsOwnWritesWentUnchecked` and `TestValidationWatchesAPartitionWhoseWritersAreNotHeldToTheKey` in `internal/harness/sim`
- **Found by:** a reading of the code behind the promises, and then a script on real processes

**How it showed.** One transaction attached a partition of parents and validated the key. Another deleted a row of that table meanwhile. Both committed.

**Cause.** A validation watches no writers if those are held to the key already. That was asked of the partitioned table, whose definition says nothing of its partitions.

**Fix.** It is asked of every table that has parents, as the committed catalog has it.
A review of the fix found another way: the transaction wrote a child with the triggers off. So one that has written any of those tables watches them too.

**Cost.** Such a validation makes that partition's writers wait for its commit's last round trip.
