# In an upgraded cluster, an old disk beside a damaged log lost an acknowledged commit

- **Kind:** lost data
- **State:** mended
- **Test:** `TestOldCopyOfAnUpgradedDiskIsBlank` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. The end of the adjudicator's log was damaged, and the other site that had those entries was put back
from a copy. A new cluster waited. One that came from an earlier format went on without the commit.

**Cause.** A folder that has segments and no [list of its processes](trimmed-disk-is-taken-for-an-empty-one.md) speaks for all earlier ones.
That stayed in its list for a thousand starts, so every copy of it spoke for all later ones too.

**Fix.** Once a process votes, and no earlier one of its node does, the list names that process alone (`forgetPredecessors` in
commitlog/boots.go).

**Cost.** Two syncs, once after an upgrade.
