# Writes were sent by a name or a publication that their table got later in the same transaction

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a tester of clients, with PostgreSQL as the subscriber

**How it showed.** A transaction deleted rows of a staging table, and attached it to a table that is published as its root. The subscriber deleted the rows with those keys from another partition.
Another loaded a table and swapped its name, and the subscriber wrote the other table. `tidewater.changes` showed a `TRUNCATE` and the rows after it under two names.

**Cause.** A commit was read by the one definition that it left.

**Fix.** From format 10 a former definition is marked if rows had been written under it. The commit is then sent under those names, and without the updates and deletions of a table that was in no publication.
`tidewater.changes` shows all of a table's changes under the name that the commit leaves.

**Cost.** One small row for each such change. A commit has each row once, so what it writes to that table after a renaming also goes by the old name, unlike in PostgreSQL.
