# A subscriber missed the writes that came before a DROP COLUMN

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a test of clients and connectors, on real processes

**How it showed.** A migration filled a column from another and dropped that, in one transaction. The table had no key, and `REPLICA IDENTITY FULL`. The subscriber applied nothing, and gave no error.

**Cause.** The old rows went out with the columns that the commit left, so they matched no row of the subscriber's.

**Fix.** To add or drop a column of a published table that the transaction has written begins [its events](commit-gives-a-renamed-table-one-name.md), as a renaming does. So each write goes by the columns that it was made under.
A statement that also rewrites the table keeps the definition that it found.

**Cost.** Later writes of that transaction are logged a second time. It needs format 10.
