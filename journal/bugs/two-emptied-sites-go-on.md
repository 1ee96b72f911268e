# Two sites started on empty data folders, and the cluster silently went back to what the third had

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTwoEmptiedSitesWaitForTheirDisks`, `TestEmptiedNodesWaitForTheOneThatKnows` and `TestOneOfTwoEmptiedSitesCanBeAbandoned` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. East was down while the others committed. Then all started, central and west on empty folders, as when
a volume is not mounted. The cluster served without those commits, and asked no operator. No generation began, so the right disks would
later have been let in beside a different history.

**Cause.** A seat in the council is recovered from the word of all others, which is enough if one site's disks are old. Nothing checked
that, although a node can tell by its list of boots that the seat's process never ran on its disk.

**Fix.** Each member says so in its testimony. If most do, or are absent, no seat is recovered until their disks are back, or an operator has abandoned a
site. The status and the log say why.

**Cost.** After the loss of two sites' disks the cluster needs `member abandon`, even if the third has every commit. Format 7: one more flag
in a testimony and in a ping. A copy of a running node's disk is still not told from its own.

**Repair.** If two sites were ever emptied at once, ask `tidewater.outcome` about what was acknowledged before, and destroy their old disks.
