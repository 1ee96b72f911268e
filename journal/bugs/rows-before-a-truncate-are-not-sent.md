# Rows that a transaction wrote before its `TRUNCATE` were not sent

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEachTruncateIsSentInItsPlace` and `TestCommitWithoutAJournalSendsRowsBeforeTheirTruncate` in `internal/sql/sqltest`
- **Found by:** two testers, on real processes

**How it showed.** An outbox was filled and truncated in one transaction. Subscribers got only the `TRUNCATE`, if the commit was large or the table went out as the root of its partitions.
Beside it, a large commit's `TRUNCATE … CASCADE` came before the insertions into a child that is published without truncations, so a subscriber kept those rows.
And two `TRUNCATE` statements could go as one, or the later with the `CASCADE` of the earlier.

**Cause.** Without a journal the reader did not know where the rows belonged, and hid them. Options were gathered for the whole commit.

**Fix.** A `TRUNCATE` after any other write [calls for a journal](../large-commits-in-order.md), and has only its own options. In earlier commits the rows go before the emptying of their id.

**Cost.** Such a transaction logs its changes twice. As in PostgreSQL, a subscriber now also gets the rows that a partition's own `TRUNCATE` or `DROP` removes in the same commit.
