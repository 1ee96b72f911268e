# A slow upload was cut off, and a stalled transfer never ended

- **Kind:** hang
- **State:** mended
- **Test:** `TestStalledStorageEndsATransfer` and `TestSlowUploadHasNoDeadline` in `internal/server/backup/place`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A file that took over two minutes to upload was begun again for ever, and the archive stood still. A backup or a restore waited
without end for storage that stalled in the middle of a body.

**Cause.** The archiver limited a whole upload. The other commands limited only the wait for the head of an answer.

**Fix.** A request ends after a minute without a byte, and a step is tried again for two minutes. A download goes on where it broke off, and a failed
upload's parts are removed even after a cancellation. The archiver keeps a large file on disk, lists only the newest files at its start, ends when its
token has expired, and exits with status 3 if the cluster will never continue its archive.

**Cost.** A wrong address of the storage takes two minutes to be reported. The archiver needs scratch room for the largest commit.
