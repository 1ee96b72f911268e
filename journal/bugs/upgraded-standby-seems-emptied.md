# After an upgrade from format 4 or 5 with one disk emptied, the cluster waited for an operator

- **Kind:** hang
- **State:** mended
- **Test:** `TestUpgradeBesideAnEmptyDiskNeedsNoOperator` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with two nodes in each site. All were stopped and upgraded, and one member of the council started on an
empty folder, as the runbook says if its `control` is damaged. Status said that most of the council had empty or old disks.

**Cause.** Those formats keep no list of boots, and only a segment showed that a folder was so old. The standby has a seat and no log, so it
[seemed to have forgotten its seat](two-emptied-sites-go-on.md) too.

**Fix.** A store that names no process shows the same.

**Cost.** None.
