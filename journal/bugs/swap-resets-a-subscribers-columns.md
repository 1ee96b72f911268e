# A swap of unique values reset a subscriber's own columns

- **Kind:** lost data
- **State:** mended
- **Test:** `TestPostgreSQLFollowsShuffledUniqueValues` and `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** the developers, whose pages admitted it at 8a43593f

**How it showed.** Updates went as deletions and insertions, so columns that only the subscriber has got their defaults.

**Cause.** A commit had only the net change of each row, and after a swap no order of those satisfies a unique index.

**Fix.** An update of a published table that changes a unique entry logs the new row as a step, numbered by its command. Where a value has changed
hands, the reader sends those in order. Steps lie among the old rows, since format 10. To invent a
passing value instead would break the subscriber's checks.

**Cost.** Such an update logs its row twice. A large commit with a swap is read six times, and its reader keeps about 50 bytes of memory for each such
row, and the rows in a scratch file. Commits that 0.1.0 made are still split.
