# A damaged log file that had long been mended came back after a power loss, and stopped the cluster

- **Kind:** hang
- **State:** mended
- **Test:** `TestFilesThatWereMendedDoNotStopALaterSeal` and `TestMendedFileDoesNotOutlastAPowerLoss` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, once a change elsewhere had shifted that test. East had fetched the entries of a zeroed file again, and
removed it. After a power loss it was there again, and beside an empty disk in another site the cluster waited.

**Cause.** The removal was not synced, so the damage counted against votes that had been given since.

**Fix.** The folder is synced once a damaged file is removed.

**Cost.** None.
