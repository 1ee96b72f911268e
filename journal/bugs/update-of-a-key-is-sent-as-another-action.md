# An update of a key deleted or doubled a subscriber's row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStreamGivesATrueCopy` in `test/e2e`
- **Found by:** a test of clients and connectors, on real processes

**How it showed.** Under `publish = 'update, delete'`, an `UPDATE` of a primary key deleted the subscriber's row. Under `'insert, update'` it left the row twice.
Of the same kind: without `update`, a row that was deleted and inserted anew was not sent. Without `delete`, neither was one that was inserted and deleted, as in an outbox.

**Cause.** `publish` picks by the kind of a write, and a net change may be of another kind than the writes that made it.

**Fix.** If a publication sends only some kinds of a table's writes, a change of a key begins [the transaction's events](commit-gives-a-renamed-table-one-name.md). So does an insertion or deletion of a row that it has already written. Among events, a change of a key is one update.

**Cost.** Later writes of that transaction are logged a second time. A row that is inserted and then updated still goes as one insertion. It needs format 10.
