# Orderly removals, or sites emptied in turn, destroyed the history of `tidewater.changes` while status said healthy

- **Kind:** lost data
- **State:** mended
- **Test:** `TestHistoryOutlastsTheRemovalOfItsHolders`, `TestClusterIsHealthyOnlyOnceItsHistoryIsBack` and `TestHistoryIsFetchedFromAHolderThatComesBack` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A reader that was a minute behind got 72000 after the nodes that held an ended epoch's log had been removed one by one, or their disks emptied 15 s apart.

**Cause.** The holders of a log were fixed when it was sealed, and nobody waited for a holder that was fetching one. A holder also gave a gap up for good if the others were
away for a moment, and fetched no more than three quarters of the retention, oldest first, which left the newest part of a long gap missing.

**Fix.** A revision gives each log of a leaving node another holder in its site. A holder asks until every other within reach has answered that it has no more, up to the whole retention, asks again
whoever comes back, and says in its status whether it is done. A drain waits for that, and so does "healthy" unless another holder in the site has all.

**Cost.** A drain, and the return to healthy after a node was away, last until the history has been fetched at up to 5 MB a second: 3.5 minutes or more for a full 1 GiB. Protocol: a holder answers when it has nothing.

**Repair.** History that is gone gives 72000. Its readers read the tables anew.
