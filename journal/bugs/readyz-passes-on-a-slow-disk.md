# `/readyz` passes on a node whose disk is slow

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodeWithASlowDiskIsNotReady` in `internal/server/node`
- **Found by:** tests of the runbook on real processes, after 8a43593f

**How it showed.** With 300 ms added to each sync, a node lost its roles and the status named it. But `/readyz` answered 200, though the runbook says that it fails, so a
load balancer would keep sending it clients.

**Cause.** `unready` has no case for a slow disk.

**Fix.** It fails once the disk is [outpaced](../slow-disks.md), which is when the node loses its roles, if some node serves on a good disk. So a load balancer keeps its nodes when all disks are slow or full.

**Cost.** None.
