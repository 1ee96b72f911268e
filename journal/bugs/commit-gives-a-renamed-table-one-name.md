# Writes after a renaming reach a subscriber under the table's old name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWriteAfterARenamingIsSentUnderTheNewName` and `TestRenamingsReachASubscriberAsFromPostgreSQL` in `test/e2e`
- **Found by:** a review of the change before its release

**How it showed.** One transaction wrote a table, swapped its name with another's, and wrote it again. The later writes, and a `TRUNCATE`, reached the subscriber's other table, with no error. 0.1.0 got the earlier writes wrong instead.
Two columns that swapped their names got each other's values. And nothing ordered the changes of two tables that had one name in turn.

**Cause.** A commit has one net write for each row, so it was sent by one definition for each table.

**Fix.** When a transaction renames a published table that it has changed, or one of its columns, or gives the name of one that it has changed and dropped to another, it begins to log events (`keys.Event`): each further write of any published table, each `TRUNCATE`, and each end of a definition.
A row's first event has the value that it found, so the reader can work out the net changes as of the renaming. It sends those by the definitions of that moment, and then each event by its own, as PostgreSQL does.

Two other ways lost. To refuse writes after a renaming would break programs that 0.1.0 ran. To log the net changes at the renaming would double the usual case, which loads a table and then renames it.

**Cost.** After such a renaming each write is logged a second time, with the row that it replaces, and counts twice or three times towards the transaction's limits. A reader makes four more passes over such a commit. It needs format 10.

**Seen on the way.** PostgreSQL 15 itself lost two rows in the comparison: it seems to go on sending a partition under the old name of its table until the partition's own entry changes. The test touches the partitions after each statement.
