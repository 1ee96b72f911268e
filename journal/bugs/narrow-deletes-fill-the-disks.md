# Deleting narrow rows filled every disk, and then not even `DROP` worked

- **Kind:** hang
- **State:** mended
- **Test:** `TestDeletionsOfNarrowRowsCannotFillADisk` in `internal/txn`
- **Found by:** a review of the change before its release

**How it showed.** Three disks of 160 MiB took two million rows of a text key and an integer. The refusal said "delete rows". After a fifth of them had been deleted, all disks were full, and every statement got 57P03. Nothing was lost.

**Cause.** A deleted row leaves its key for ten minutes, as a tombstone and in the queue of expiries. That is more than such a row frees, and deletions were never refused.
Tombstones go by the cluster's time, which stands still once nothing commits.

**Fix.** Once half of the reserve is gone, deletions that do not plainly free room share a sixteenth of it in every five minutes.

**Cost.** Such a `DELETE` may get 53000. It goes by sizes before compression, so rows that shrink to less than their keys are not caught.
