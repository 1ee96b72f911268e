# A node that is starved of processors keeps its roles, unless its neighbours are busy and well served

- **Kind:** promise
- **State:** mended
- **Test:** `TestStarvedNodeLosesItsRolesToIdleNeighbours` in `internal/harness/sim`
- **Found by:** runs on real processes

**How it showed.** In three runs of six nodes under `pgbench`, the adjudicator shared one core with eight busy loops for 14 s. It kept its role in all three. In the one that was traced, it found itself starved:
it used 0.2 processors, and waited for 1.4 to 2.2. But the machine was busy, and its neighbour also waited over twice as long as it ran. In the script the neighbours are idle, and the roles stay too.

**Cause.** [The rule](../warm-heirs.md#starved-nodes) moves roles only to neighbours that know that they are served, and an idle one cannot know that. Only the simulator has shown a starved node losing its roles.

**Fix.** An idle neighbour counts as served. Roles cannot go back and forth, since a successor that is never well for 5 s keeps the role. Neighbours that are themselves short of processors still get none, as in the traced run: they would do no better.

**Cost.** Where all hosts are busy but only the adjudicator has work, the role may move once in vain.
