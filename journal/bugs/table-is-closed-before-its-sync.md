# A store's table was closed before its sync, which could then miss a failed write

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTableStaysOpenUntilItIsSynced` in `internal/storage/lsm`
- **Found by:** a review

**How it showed.** By reading. A table with a hole could have been listed as durable, and the log trimmed, at one node.

**Cause.** A flush opened each new table again to sync it. Linux keeps the error of a failed write in the inode, which it may drop while nobody has the file open.

**Fix.** A table stays open until it is synced or discarded. Beyond 64 such tables, each is synced as it is finished.

**Cost.** Up to 64 descriptors, and in a very large merge some syncs of tables that a later merge might have spared.
