# While every disk took 1.5 s to sync, no node took commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestCommitsGoOnWhileEveryDiskIsVerySlow` and `TestCommitsGoOnHoweverVerySlowSyncsFall` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, since the [watermark](cut-or-removed-log-passes-for-whole.md). Every client got 57P03 for as long as
the disks stayed slow. Before, commits had gone on with syncs of 2 s.

**Cause.** An entry waited for four syncs in a row, so no frontier came within the 6 s beyond which a node counts as catching up.

**Fix.** If the disks at home are slow, an entry leaves once a majority there has synced it, and home syncs its watermarks while the other
sites write. That leaves three syncs in a row. What is durable is still decided by votes alone, and another site could always fetch such
entries. An entry may also wait for a write that is in progress, so a frontier can trail by five syncs. A node with a slow disk therefore takes
clients up to a lag of 10 s. With 7 s, commits still stopped in most runs with syncs of 2 s.

**Cost.** With syncs of 2 s at every site a commit takes 7 to 9 s. If they are any slower, commits outlast their 9 s. A node with a slow disk
says 4 s later than others that it is catching up.
