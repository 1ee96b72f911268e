# A node whose disk was at its reserve fetched and trimmed the same logs again and again

- **Kind:** promise
- **State:** mended
- **Test:** `TestTrimmedLogsAreWantedBackOnlyOnceTheyFit` in `internal/storage/commitlog`
- **Found by:** a tester who reviewed [a fix](one-full-disk-loses-history-everywhere.md), on real processes. No release had it.

**How it showed.** With no client, one node fetched 64 MiB from the other sites every 2 s, and status said degraded over a third of the time.

**Cause.** A node wanted its trimmed logs back once they were a quarter below their bound. But that bound leaps to `history_mib` as soon as anything is spare, and the trimming itself made that so.

**Fix.** It counts what it has trimmed before its age, and wants that back only if it would take under three quarters of what is spare.

**Cost.** A disk with room for only some of that history fetches none of it, unless a slot or the archive needs it.
