# A role that may insert could fill every disk

- **Kind:** promise
- **State:** mended
- **Test:** `TestRoleCannotFillTheDisks` in `internal/txn`; also `TestNearlyFullDisksRefuseRowsUntilThereIsRoom` in `internal/server/node`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Nothing refused a role's rows, however many it had stored. Once two sites were full all commits stopped, also the `DROP
TABLE` that would have made room.

**Cause.** No node looked at its free space.

**Fix.** Each node measures its disk, and tells the others if it is short. Gateways then give each role [a share of what is
left](../../docs/use/limits.md#the-disks), and nobody the reserve. What adds nothing still commits. A rerun at the adjudicator may write
only twice what the first attempt did, or it would be a way round. Quotas by a table's owner were rejected: a role can insert into tables
that it does not own, and a cluster's one application would have to be told apart from a hostile one long before the disk is full.

**Cost.** A cluster's rows get 53000 when a disk has 2 GiB left, and a role's up to a fifteenth of a store sooner. During a shortage nothing
that writes is handed over. A node that restarts forgets what was written, which gives a role one more share there. A node's status has more fields while its disk is short.
