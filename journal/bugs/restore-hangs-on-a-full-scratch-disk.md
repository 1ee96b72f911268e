# A restore never ended once its scratch folder was full

- **Kind:** hang
- **State:** mended
- **Test:** `TestOverlayOnAFullDiskFailsAndLeavesNothing` in `internal/server/backup`
- **Found by:** a tester of backups

**How it showed.** `restore --archive` took a core, printed one line without end, and ignored SIGTERM. SIGKILL left its unencrypted rows behind.

**Cause.** Pebble tries a failed flush again for ever, and meanwhile stops its writers with no error and no way to end their wait.

**Fix.** Pebble no longer stops writers. They wait by its figures themselves, and give up at its first error. The restore then fails, says why, and removes its files.

**Cost.** A restore whose commits overflow the folder by under 256 MiB used to finish from memory, and may now fail.
