# `member abandon` said that nothing is lost, and a third of the rows was then gone

- **Kind:** lost data
- **State:** mended
- **Test:** `TestLastHoldersOfRowsAreNotAbandoned` and `TestAbandoningBesideADamagedLogWarnsOfLoss` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Central was away for longer than the logs reach. After a power loss, the two nodes that stored the same buckets at east and west stayed down.
The command abandoned them, nobody could read those buckets, and their good disks were refused for good.

**Cause.** It asked only whether the absent nodes were a quorum of a log. Logs are trimmed once stores in two sites have flushed, and from then on two nodes can be all that has a row.

**Fix.** Each node's status lists the stretches of the logs that it has. A node may be abandoned only if, for every bucket, some store within reach has it on disk as of a time from which
the logs within reach have no gap (`View.Recoverable`). The command refuses otherwise, control drops the request, and status says how many buckets are at stake.
It said the same beside a damaged log that only the absent nodes could mend, and now warns that commits may be lost.

**Cost.** Protocol: a ping is about 20 bytes longer for each log that its sender holds.

**Repair.** Status says that every site lacks the same buckets. Restore a backup into a new cluster.
