# A node that was slow to measure its disk dropped the logs that it had kept for a slot

- **Kind:** promise
- **State:** mended
- **Test:** `TestLogsOfAReaderOutlastASlowMeasureOfTheDisk` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In the simulator, all nodes restarted and learnt of a reader before they knew their disks' room. The reader's commits were trimmed.

**Cause.** A starting node kept its logs only while both were unknown. It sizes all of its store's files before it measures the disk, and a disk that had not been measured counted as full.

**Fix.** Until the disk is measured, readers may have the room that the logs took at the start, and `history_mib` more.

**Cost.** None.
