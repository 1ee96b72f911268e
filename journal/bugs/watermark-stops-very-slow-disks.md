# While every disk took 1.5 s to sync, no node took commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestCommitsGoOnWhileEveryDiskIsVerySlow` in `internal/sim`

**How it showed.** In the simulator, since the [watermark](cut-or-removed-log-passes-for-whole.md). Every client got 57P03 for as long as
the disks stayed slow. Before, commits had gone on with syncs of 2 s.

**Cause.** An entry waited for four syncs in a row, so no frontier came within the 6 s beyond which a node counts as catching up.

**Fix.** If the disks at home are slow, an entry leaves once a majority there has synced it, and home syncs its watermarks while the other
sites write. That leaves three syncs in a row. What is durable is still decided by votes alone, and another site could always fetch such
entries. A node with a slow disk takes clients up to a lag of 7 s.

**Cost.** An entry may also wait for a write that is in progress. So beyond 1.4 s a sync at every site, it depends on how the syncs fall.
Commits went on in eight of nine runs with 1.5 to 2 s.
