# A swap in the transaction that rebuilt its index stopped a subscriber

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** random transactions with PostgreSQL as the subscriber, on real processes

**How it showed.** One transaction ran `REINDEX`, and passed a unique value from one row to another. The subscriber got 23505 at that commit, at every try.

**Cause.** Steps were sent only if an entry of a unique index had been updated. All entries of a rebuilt index are insertions.

**Fix.** A table is also sent by its steps if the commit has left a former definition of it.

**Cost.** Such a commit may have updates that its subscriber could have done without.
