# Ballast took a disk below its reserve

- **Kind:** promise
- **State:** mended
- **Test:** `TestBallastLeavesADiskRoomForRows` in `internal/server/node`
- **Found by:** a review that read the code. No release had it

**How it showed.** On a large disk with 2.1 GiB free, the node set 512 MiB aside. Nothing was then spare, so no row could be added.

**Cause.** The size of the ballast went by the size of the disk, and not by what it had spare.

**Fix.** The files take at most half of what is spare, and grow when there is more.

**Cost.** Such a disk has less room kept for a `DROP`. Each file still has 8 MiB, also if that comes from the reserve.
