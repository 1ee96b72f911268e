# One failed `statfs` had a sound store rebuilt

- **Kind:** promise
- **State:** mended
- **Test:** `TestErrorOfTheMachineIsNotDamage` in `internal/storage/store`
- **Found by:** an outside review of 099e3b7

**How it showed.** One error from `statfs` made a node log that its store was damaged, and copy all of it anew. So did a failed `close` of a new table, and a read that was refused for lack of memory.

**Cause.** Pebble reports a failed `statfs` as it does a failed compaction, and every such report that followed no failed write was taken for damage. So was every error of a read.

**Fix.** Pebble is told that `statfs` is unsupported when it fails, and the node keeps its last figure for the disk. A failed `close`, or a read that the machine refuses, makes the node start over on the same store. Any other error is still damage, since Pebble does not mark all that it cannot decode as corrupt.

**Cost.** None.
