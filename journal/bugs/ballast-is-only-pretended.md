# The ballast kept no room on a file system that only pretends to allocate

- **Kind:** promise
- **State:** mended
- **Test:** `TestBallastIsWrittenWhereItCannotBeAllocated` in `internal/server/node`
- **Found by:** a reader of the code. It has not been run on ZFS

**How it showed.** It has not been seen. A node on such a disk would have had nothing to give up when that was full, and so could not have dropped a table.

**Cause.** ZFS answers `fallocate` with success and reserves nothing, since it never writes in place.

**Fix.** If the file has not got its blocks, and the free room has not fallen, the node fills it with random bytes. Zeros would be compressed away.

**Cost.** Up to 512 MiB are written once, after the start, on such a disk with under 8 GiB free. A snapshot of the file system that has the file keeps its room when it is given up.
