# Notes for the audit log took gigabytes

- **Kind:** security
- **State:** mended
- **Test:** `TestNotesForTheAuditLogAreCounted` in `internal/sql/session`; also `TestPendingChangesAreInABudget`
- **Found by:** the outside review of 8a43593f

**How it showed.** A loop of `DROP TABLE IF EXISTS` took 4 GiB of memory at its commit.

**Cause.** A note was counted by its text, for its transaction alone. As JSON it may be six times that, and all were encoded at once.

**Fix.** A note counts as its line, in the node's budgets for statements and connections. Pending files are written an event at a time, within a budget of their own.

**Cost.** A transaction with over 128 MiB of lines gets 54000.
