# After two sites were lost, an old disk showed commits that no longer existed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldDiskOfAnEmptiedSiteIsRefused` and `TestEachFileFromAnEmptiedSitesOldDiskIsRefused` in `internal/harness/sim`; also `TestVouchedDiskOutlivesItsProcess` and `TestVouchedDiskKeepsItsEarlierFiles`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Central and west committed without east, and were lost. East went on as the runbook says, with central on empty disks and
west abandoned. Central's old disk was then put back. Its node served, and fresh reads there showed rows that east did not have. After the first fix, the old
`store` or `log` was still taken if it was put among the node's own files.

**Cause.** Only an abandoned node's earlier disks were refused. The emptied site's had gone on with them, and passed for merely old.

**Fix.** The revision that abandons nodes also names the process on each disk that it takes on trust: those of every site in which no
process with a role is left. A disk from an earlier generation joins only if that process has run on it, which the list of boots beside the
logs says. The others shun any other, as they do an abandoned one. The store's checkpoint names the process that wrote it, and `control`
names the one that saved it and the one whose store it found. A node does not start with a store or a log of an earlier generation that
neither has had.

**Cost.** Such a site's nodes refuse even a harmless copy from before that process started, and must be emptied. A member has two more
fields once it has been vouched for. The checkpoint and `control` name those processes from format 6 on. A part of an old disk is told
[even without a later `control`](old-store-without-control-is-taken.md).

**Repair.** If an old disk has been put back after that recovery, stop its node and empty its data folder. If it has adjudicated since,
check the rows that were written meanwhile.
