# Updates and deletions after an `ATTACH` were not sent, if the transaction had written the table before

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a review, which compared subscribers of Tidewater and of PostgreSQL

**How it showed.** A transaction wrote a detached partition, attached it again, and deleted some of its rows. The subscriber kept them. The same followed `ALTER PUBLICATION … ADD TABLE`,
and also where the first writes were large and had been rolled back to a savepoint. No release had this.

**Cause.** [An earlier fix](writes-go-by-a-later-definition.md) left out all of such a table's updates and deletions, since a commit does not say when each row was written.

**Fix.** Once it has published a table that it has written, a transaction logs whether each row's next write found the row. Subscribers get the updates and deletions of those rows alone.
A row that was deleted before and inserted afterwards goes as an insertion.

**Cost.** In such a transaction, one small write for each of those rows. A stream keeps a hash of each while it reads that commit.
