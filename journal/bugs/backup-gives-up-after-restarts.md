# A backup gives up if nodes restart while it runs

- **Kind:** promise
- **State:** open
- **Test:** `TestLongReadOutlivesARollingRestart` in `internal/sim`

**How it showed.** One of three backups under mixed faults ended with "the stores no longer keep its snapshot". It fails openly, and can be taken again.
The test gets the same error for a long read, by restarting the other nodes one at a time.

**Cause.** A store keeps old versions for an open snapshot only while it runs. Once each store of some bucket has restarted, none has that snapshot.

**Fix.** None was tried. A store could keep on disk the versions that open snapshots need, or a backup could go on at a later snapshot and add the changes in between.

**Cost.** None.
