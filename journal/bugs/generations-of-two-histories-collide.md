# An old disk took over the cluster, if both its history and the new one had had an abandonment

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDiskIsRefusedThoughItsHistoryHadAnAbandonment` in `internal/sim`

**How it showed.** In the simulator. East was cut off and abandoned. Central and west were then lost, and east went on as the runbook says.
Central was started on its old disk. West took up that disk's history, east was told to empty its data folder, and the cluster stopped.

**Cause.** Generations were counted, so each history's first abandonment began generation 1. The old disk passed for being of the new one,
and had the later revision.

**Fix.** A generation is numbered by the time of day, in seconds, and is at least one more than the last.

**Cost.** Four bytes more in each ping and file header, after an abandonment. If the clock of the node that decides the later abandonment is
behind the time of the earlier, the old disk is still taken.

**Repair.** Stop all nodes. Keep the disks of the site that had survived, and go through "Two lost sites" in the runbook again. If those
were emptied, restore a backup.
