# Compaction filled every disk, after new rows had been refused

- **Kind:** hang
- **State:** mended
- **Test:** `TestSmallDisksKeepRoomAndGiveItBack` in `internal/server/node`
- **Found by:** an outside review of 099e3b7

**How it showed.** Three disks of 400 MiB, with `history_mib = 64`, were filled with rows of 1 KB until large writes were refused. The disks went on filling, and then `SELECT` and `DROP` failed too. Nothing was lost.

**Cause.** Pebble's memtables and levels had fixed sizes, far beyond such a disk's reserve of 100 MiB. A compaction that met a full disk waited for room, and kept what it had written. And nothing compacted deleted rows away while new ones were refused.

**Fix.** The sizes follow the disk's, the reserve grows with the store, a compaction gives up before the disk is full, and a store that is short of room rewrites itself. See [the design](../disk-room.md).

**Cost.** A disk of under 32 GiB has smaller memtables, and so compacts more. A large store is refused rows sooner, by a thirty-second of its size.
