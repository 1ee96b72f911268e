# A backup gave up if other nodes restarted while it ran

- **Kind:** promise
- **State:** mended
- **Test:** `TestBackupBeginsAgainWhenItsSnapshotIsLost` in `internal/server/backup`, and `TestLongReadIsRepeatedAfterARollingRestart` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One of three backups under mixed faults ended with "the stores no longer keep its snapshot".

**Cause.** A store keeps old versions for an open snapshot only while it runs. Once each store of some bucket has restarted, none has that
snapshot, and the read gets 40001.

**Fix.** The command does what any client must on 40001: it begins again at a newer snapshot, up to ten times. It does not if the try had
lasted the hour that a snapshot is kept. A backup still ends if the node that makes it stops.

**Cost.** Such a backup takes longer, and is of a later moment.
