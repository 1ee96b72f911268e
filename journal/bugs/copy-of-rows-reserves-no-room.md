# A store that was being rebuilt could take a small disk's last room

- **Kind:** hang
- **State:** mended
- **Test:** `TestCopyReservesItsRoom` in `internal/storage/store`
- **Found by:** a review that read the code

**How it showed.** In the test, a copy wrote 15 MiB where 1 MiB was free beside the room that is kept for a `DROP`.

**Cause.** A copy paused only once a report of the disk showed that it should. That is a quarter of a second late, and 16 MiB more may be on their way.

**Fix.** Each chunk reserves its room in the ledger of the node's own disk, which also has what scratch files have just written. One that gets none is dropped, and asked for again after 5 s.

**Cost.** Near the end of the reserve, some chunks cross the link twice.
