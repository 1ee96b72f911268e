# An old disk took over the cluster, if both its history and the new one had had an abandonment

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDiskIsRefusedThoughItsHistoryHadAnAbandonment`, `TestDiskIsRefusedThoughItsGenerationSeemsLater` and `TestTwoDisksOfTheLostHistoryDoNotGoOn` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. East was cut off and abandoned. Central and west were then lost, and east went on as the runbook says.
Central was started on its old disk. West took up that disk's history, east was told to empty its data folder, and the cluster stopped.

**Cause.** Generations were counted, so each history's first abandonment began generation 1. The old disk passed for being of the new one,
and had the later revision. To number them by the time of day was not enough: a wrong clock gave the old history the higher number.

**Fix.** A generation's number has 30 random bits, and a revision lists all from which it descends. A node adopts no revision that lacks a
generation of its files, and listens to no node whose files have one that it does not know. The time is still in the number, but decides
only which of two histories holds back after a restart.

**Cost.** Nine bytes in each file header, and twice that in a ping, after an abandonment. After a wrong clock, the right nodes may not serve
if they restart while an old disk runs. Two histories whose abandonments were all made before format 7 are still not told apart.

**Repair.** Stop all nodes. Keep the disks of the site that had survived, and go through "Two lost sites" in the runbook again. If those
were emptied, restore a backup.
