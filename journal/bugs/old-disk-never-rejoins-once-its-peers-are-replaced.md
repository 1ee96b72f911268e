# A node on its own disk never rejoins once all its peers have been replaced

- **Kind:** promise
- **State:** mended
- **Test:** `TestOldDiskRejoinsAfterItsPeersAreReplaced` in `internal/harness/sim`
- **Found by:** tests of the runbook on real processes, after 8a43593f

**How it showed.** While west was down, east and central moved to new machines by `member add` and `member remove`. West started with the new cluster file, and stayed
cut off, though both other sites pinged it. They served meanwhile.

**Cause.** `internal/control` ignores the cluster file's nodes once the disk has an epoch, and drops the pings of nodes that this epoch does not list. A newer
revision is announced only in answer to a ping, which the node sends only to those that were removed.

**Fix.** The members of the council also announce their revision, every 10 s, to a member that has been silent for that long.

**Cost.** One message from each in 10 s, for each member that is away.
