# A slow disk queued syncs without bound, and a fail-over waited for all of them

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlowDiskQueuesNoSyncs` in `internal/harness/sim`
- **Found by:** a tester, with ext4 on a disk that took 100 ms for a write

**How it showed.** One site's disk had been slow for 90 s when another site was lost. Nothing committed for a minute.

**Cause.** Every 250 ms a write and a sync of the segment joined its lane, whether or not the last had ended. Votes went on by the redo file, so nothing held that back.
The next epoch's first segment waited behind all of them.

**Fix.** No redo file is written. A log has one write under way, and the next takes all entries that have come meanwhile.

**Cost.** See [the decision](../torn-pages.md).
