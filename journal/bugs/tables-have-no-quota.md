# A role that may insert can fill every disk

- **Kind:** promise
- **State:** open
- **Test:** `TestRoleCannotFillTheDisks` in `internal/txn`

**How it showed.** Nothing refuses a role's rows, however many it has stored. A node whose disk is full gives up its roles and waits for
room, so once two sites are full all commits stop. No data is lost. Notifications beside a write count as its rows do, and so are not paced either.

**Cause.** No node knows how much a role's tables take.

**Fix.** None was tried. To refuse all inserts when a disk is nearly full would keep room for a `DROP TABLE`, but still stops the innocent.
A quota needs each store to report the size of each table, and gateways to add those up by owner and give 53000. Until then, watch the
disks' free space.

**Cost.** None.
