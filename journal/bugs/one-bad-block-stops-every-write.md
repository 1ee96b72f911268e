# On disks that were over half full, one bad block stopped the writes of all sites

- **Kind:** hang
- **State:** mended
- **Test:** `TestDiskThatARebuildHasFilledIsAFault` in `internal/base/cluster`
- **Found by:** tests of the runbook on real processes

**How it showed.** The disks were 57% full. One node met a bad block, and filled its disk with `store.new`. Every `INSERT` and `UPDATE` then got 53000, until that node was stopped.

**Cause.** A disk that is mostly taken by its store limits the cluster by itself, since the others would soon be as full. But what had filled this one was a second copy, which no other node has.

**Fix.** The disk of a damaged store counts as any faulty one does: only while fewer than two sites are better off.

**Cost.** That node's rebuild [still waits for room](rebuild-needs-room-for-a-second-copy.md), and the writes that go on can fill the rest of its disk. Commits then need both other sites.
