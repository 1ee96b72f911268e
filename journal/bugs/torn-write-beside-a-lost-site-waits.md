# A write that is torn out of order, as another site is lost, makes the cluster wait

- **Kind:** hang
- **State:** open
- **Test:** `TestTornWriteWithItsMarkBesideALostSiteNeedsNoOperator` in `internal/sim`

**How it showed.** In the simulator. The power fails, and the mark and the length of a log's last write reach the disk while its entries do
not. Another site loses its disks at the same moment. Nothing in that write was acknowledged, but the cluster waits, and status says that a
log is damaged. A file system that writes data before it extends a file, as ext4 does by default, leaves no such write.

**Cause.** The [mark](damaged-end-passes-for-a-torn-one.md) shares a sync with its entries. So the file is what it would be if they had been
acknowledged with the lost site, and then damaged.

**Fix.** None has been tried. To sync the mark after the entries would tell the two apart, but each commit would wait for two syncs in each
site. Meanwhile the runbook says what to do about a damaged log.

**Cost.** None.
