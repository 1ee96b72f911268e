# A transaction that renamed a publication hid its own TRUNCATE

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review of the code

**How it showed.** After `TRUNCATE t; ALTER PUBLICATION p RENAME TO q` in one transaction, the subscriber kept its rows. Writes of a table that the transaction then dropped were not sent either.

**Cause.** The last definition of an emptied or dropped table named its publications, and the reader went by the names that the commit left.

**Fix.** A definition that ends is stored with the OIDs of its publications too, and the reader goes by those.

**Cost.** None. It needs format 10. A first try gave every definition those OIDs, for which finalizing would have aborted all open transactions.
