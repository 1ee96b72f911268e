# A cluster whose disks were all full could not drop a table

- **Kind:** hang
- **State:** mended
- **Test:** `TestClusterOnFullDisksDropsATable` in `internal/server/node`; `TestDeletedRangesGiveTheirRoomBackToAFullDisk` in `internal/storage/lsm`; `TestChoresLeaveADisksLastRoom` in `internal/storage/store`
- **Found by:** a review, with scripts on real processes with small disks

**How it showed.** Once every disk was full to the last byte, not even `DROP TABLE` committed, also after a restart, until an operator freed room.

**Cause.** A `DROP` is a commit, which the logs must write before anything is freed. The compaction that then frees the room would not run in a disk's last thirty-second. And disks that something else had filled limited no rows once they were full.

**Fix.** A node keeps two files of ballast. It removes one when full disks stop the cluster, and both when it starts on a full disk. Full disks limit new rows if fewer than two sites have others.
A compaction that frees room may go eight times nearer to the last byte. Copies of rows and moves of large commits wait in the reserve's last eighth.
A store that is opened removes its unflushed tables before it writes anything, if both manifests agree (`TestOpeningFreesADiskThatUnflushedTablesFill`).

**Cost.** A thirty-second of a disk, and at most 512 MiB, once it has under 8 GiB free. A disk that goes from more than that to nothing within a quarter of a second has no ballast, nor has [one that 0.1.0 filled](../open-without-a-test.md#disks-that-are-too-small-for-their-logs).
