# A large commit kept a stream silent until its subscriber hung up

- **Kind:** hang
- **State:** mended
- **Test:** `TestLargeCommitStopsNoStream` in `internal/sql/replication`
- **Found by:** a review of 8a43593f, on real processes

**How it showed.** A load of 600 MB into a table in no publication stopped every subscriber for good. An update of 365 partitions under `REPLICA
IDENTITY FULL` took 274 s to read.

**Cause.** Keepalives went only between commits. Pieces were read for tables that nobody wanted, and once more for the old rows of each table.

**Fix.** All reading of pieces goes through one function, which lets the stream send keepalives. A commit with no wanted table is not read. From the
third table on, old rows are read once, into a scratch file.

**Cost.** Scratch room for the old rows of such a commit.
