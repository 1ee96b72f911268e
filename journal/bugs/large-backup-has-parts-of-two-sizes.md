# A large backup failed at its end where parts must have one size

- **Kind:** promise
- **State:** mended
- **Test:** `TestPartsHaveOneSizeAndAreReadWhileOthersAreSent` in `internal/server/backup/place`
- **Found by:** a tester of backups, with a mock of such storage

**How it showed.** A backup of over 2,056 MiB got `All non-trailing parts must have the same length`, as R2 gives it, every time.

**Cause.** Since 0098d36a an upload sent 256 parts of 8 MiB, and then parts of 66. It read nothing while it sent one, and a node does not wait long for a backup's reader, so the first were small for the sake of narrow links.

**Fix.** All parts have 66 MiB. The next is read at the pace at which the last is sent, so the node sees a steady reader over any link, also beyond 2 GiB.

**Cost.** An upload holds two parts in memory, where it held one.
