# After two sites were lost, the old disk of a node that had stayed down was let back in

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldDiskOfANodeThatStayedDownIsRefused` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** West had four nodes, and was lost with central. Its three voters were started on empty disks, and central was abandoned.
The fourth then started on its old disk, from after east was cut off, and the others took it in.

**Cause.** The abandonment vouched for the last process that the steward had heard on each node, however long ago. Nothing waits for a node
without a role, so that could be one from before the site was emptied.

**Fix.** A node that is away, and was gone before another of its site came back, has no disk vouched for.

**Cost.** Such a node must be emptied even if its disk is good. The command has by then made sure that the nodes within reach have every
row.

**Repair.** As in [old-disk-of-an-emptied-site](old-disk-of-an-emptied-site.md).
