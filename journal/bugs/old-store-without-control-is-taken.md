# After two sites were lost, an old store or log is taken if the node's control file is lost or early

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestOldStoreOrLogIsRefusedWithoutALaterControlFile` in `internal/sim`

**How it showed.** In the simulator. Two sites were lost, and the third went on as the runbook says. The `store` or `log` of the emptied
site's old disk is then put among its node's files, and `control` is lost or from before the abandonment. The node serves. With the store,
it reads a commit that the cluster has gone on without.

**Cause.** Files are [compared with the disk that was vouched for](old-disk-of-an-emptied-site.md) only as the node starts, by what
`control` says. When it learns of the abandonment from the others, one file of a later generation, or the list of boots, speaks for the
whole disk.

**Fix.** The check at the start covers a `control` from after the abandonment. Left to try: judge each file again when a revision with a
vouch is adopted. That must not refuse the vouched disk's own early files, which only `control` names today.

**Cost.** None.

**Repair.** Copy no part of such an old disk. If one has been copied, stop its node and empty its data folder, and check the rows that were
written meanwhile.
