# During a restore, `tidewater.outcome` said false of transactions that the backup had as committed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOutcomeIsRefusedDuringARestore` in `internal/harness/sim`, `TestRestoreNeverChangesTheFateOfAName` in `internal/server/backup`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A client asked the new cluster while the restore was under way or interrupted, and got false. Afterwards the same question gave true.

**Cause.** A restore hides its tables until it ends, but not that names are still to come. And it wrote each name over whatever was there.

**Fix.** The question gets 57P03 while the schema's version says that a restore is under way. A cluster whose restore has not begun cannot know of it, so a restore
now stops, with the name, rather than change a fate that is there.

**Cost.** A restore reads each name before it writes it. If a client has been told false of one of the backup's commits, the restore needs another new cluster.
