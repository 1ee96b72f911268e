# One role's flood lost another's lines of the audit log

- **Kind:** security
- **State:** mended
- **Test:** `TestAChangeWaitsForItsLine` in `internal/base/audit`; also `TestAFloodPushesOutOnlyItsOwnLines` and `TestAFloodHidesNoRefusalOfAnother`
- **Found by:** the outside review of 8a43593f

**How it showed.** An answered `ALTER ROLE` was in no file after a kill. One transaction replaced all earlier lines.

**Cause.** All roles shared a queue, whose wait ended after a second, two files, and one limit on refusals.

**Fix.** A client writes and syncs its own changes, and takes turns with others by the line. Old lines go to a third file, which is shared equally. Refusals are limited for each user.

**Cost.** A sync for each transaction that changes the schema, and 96 MiB of disk. A disk that hangs just after such a commit keeps its client waiting.
