# The cluster waited for good if a power loss left a hole in the last write of two sites

- **Kind:** hang
- **State:** mended
- **Test:** `TestWritesThatAreTornOutOfOrderDoNotStopTheSeal` and `TestUnsyncedWritesBesideALostSiteNeedNoOperator` in `internal/harness/sim`, and `TestWriteThatWasNeverSyncedIsNoDamage` in `internal/storage/commitlog`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with files that were made by hand. All sites lost power. At the adjudicator and at one other site, the
log ended with a page of zeros and then a whole entry, as it may on a file system that writes the pages of an append in any order. The epoch
never ended. No commit was lost.

**Cause.** It came with [the fix for a bad byte](bad-byte-in-log-drops-later-commits.md). A log did not say how far it had been synced, so a
hole in a write that never was looked like damage to entries that had been acknowledged.

**Fix.** Each file has [a mark of how far it was written](damaged-end-passes-for-a-torn-one.md), and a hole beyond that is a torn end. If
the mark has reached the disk too, the other copies decide, and always can: an entry leaves home only once it is synced there, so the other
sites' last writes have nothing that home lacks. The simulator's fault "bad entries" now leaves such holes.

**Cost.** That of the mark.
