# A failed sync or a power loss hid a committed change from the audit log

- **Kind:** security
- **State:** mended
- **Test:** `TestChangeOutlastsFailedSyncs` and `TestChangeIsCommittedOnlyOnceItsNoteIsSynced` in `internal/base/audit`
- **Found by:** a tester

**How it showed.** `ALTER ROLE … SUPERUSER` committed, and no log had it, not even as in doubt or as left out. Once the gateway's disk had stalled before a power loss. Once a single write had failed.

**Cause.** The note that marks a change as in doubt was synced beside the commit, and its folder not at all. A failed sync of the log was only reported. The next one succeeded, though Linux had dropped the pages, and the note was removed.

**Fix.** A commit waits until its note and the folder are synced, and gets 53000 if the disk refuses them. Syncs of a log take turns, so that each caller learns of a failure. The lines in doubt are counted as left out, and a change is written again. If that fails too, its note stays for the next start.

**Cost.** A schema change waits for two more syncs at its own node. After a failed sync a change can be in the log twice. A disk that is full still lets a change commit with no note, since it needs `DROP TABLE`.
