# A write that was torn out of order, as another site was lost, made the cluster wait

- **Kind:** hang
- **State:** mended
- **Test:** `TestTornWriteWithItsMarkBesideALostSiteNeedsNoOperator` in `internal/harness/sim`, and `TestWriteAboveTheWatermarkIsNoDamage` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. The power failed, and the mark and the length of a log's last write reached the disk while its entries
did not. Another site lost its disks at the same moment. Nothing in that write was acknowledged, but the cluster waited, and status said
that a log was damaged.

**Cause.** The [mark](damaged-end-passes-for-a-torn-one.md) shares a sync with its entries. So the file was what it would be if they had
been acknowledged with the lost site, and then damaged.

**Fix.** The [watermark](cut-or-removed-log-passes-for-whole.md) is synced after the entries, and before the vote. A hole in a file's last
write that lies above it is no damage, and no seal waits for it. Whole entries after the hole are still kept, since a cut may have counted
them as a copy. The test used to blank a write that had been synced and voted for, which only then was the same on disk. It now stops one
before its sync.

**Cost.** That of the watermark.
