# A large commit sent nothing from before a `TRUNCATE` that was itself not sent

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a tester of clients, with PostgreSQL as the subscriber

**How it showed.** With `publish = 'insert'`, a transaction inserted 20,000 rows and truncated their table. The subscriber got none. Deletions from a partition that goes out as its table were lost in the same way.

**Cause.** The rows of a large commit follow its emptyings, so those that were emptied are left out. Nothing asked whether the reader gets that emptying.

**Fix.** Only an emptying that is sent hides rows.

**Cost.** None.
