# A dump had a table's old rows and its restarted sequence

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSnapshotsRowsAreNotAheadOfTheirSequence` in `internal/harness/sim`
- **Found by:** a tester, on real processes

**How it showed.** `pg_dump` overlapped `TRUNCATE … RESTART IDENTITY`. The database that was loaded from it gave out ids that its rows had.

**Cause.** Rows are read at the snapshot, and `last_value` [on a fresh one](last-value-is-behind.md). In PostgreSQL the `TRUNCATE` waits for the dump.

**Fix.** After a restart, `last_value` is that of the series that has come further. In a `READ ONLY` transaction, a column's sequence is not shown behind its snapshot after a `setval` either.

**Cost.** Such a transaction does not see the sequence go back, as it would in PostgreSQL if it had not used the table.
