# Replacing disks one by one lost a slot that the logs were waiting for

- **Kind:** promise
- **State:** mended
- **Test:** `TestLogsOfAReaderOutlastTheirHolders` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A reader was away for twice `history_age`. Each holder's disk was emptied in turn, once the cluster was healthy again. In a lab, as in the simulator, the slot was then `lost`.

**Cause.** The logs were kept for readers, but an emptied node fetched only those of epochs that had ended within `history_age`, and then called its history whole.

**Fix.** It also fetches what it would have kept for a reader.

**Cost.** While a reader is far behind, a replaced node has up to a tenth of its disk to fetch before the cluster is healthy.
