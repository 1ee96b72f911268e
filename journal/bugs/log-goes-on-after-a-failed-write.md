# A log went on writing and voting after a write had failed

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNothingIsWrittenOrSentAfterAFailure` in `internal/storage/commitlog`, and `TestWriteThatTheDiskHasFailedIsNotTriedAgain` in `internal/base/syncer`
- **Found by:** a tester, with one EIO beside a backup to a slow place

**How it showed.** The node said that it dropped its clients, and voted for 10 s more. Its log then had a hole. Once a second site was destroyed, acknowledged rows were gone.

**Cause.** A crash only begins the end of a process, which waits for its backups. The log remembered nothing of the failure, and the next write passed the hole.
A write that io_uring had failed was also tried again, though the disk may have dropped others with it.

**Fix.** The first failure of a write, a sync or a removal stops all logs of the process: they begin no write, send nothing, and report themselves stuck, so that others take over their roles.
A write is tried again only if it has not reached the disk, as when that is full.
A backup or a restore that is blocked on its client is cut off a second later, so that the node starts over and need not exit (`TestBackupThatNobodyReadsDoesNotKeepAProcess`).

**Cost.** A node starts over after an EIO that a second try might have got past.
