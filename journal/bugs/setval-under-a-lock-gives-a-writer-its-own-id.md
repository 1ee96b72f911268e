# A `setval` under `LOCK TABLE` gave a writer its own id again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalUnderATablesLockGivesNoWriterItsOwnID` in `internal/sql/session`
- **Found by:** a tester, on real processes

**How it showed.** An operator locked a table and set its sequence to `max(id)`, between two inserts of an application's transaction. The second got 23505 on the row of the first.

**Cause.** A table's lock does not wait for writers. It dooms them, but they learnt that only at their commit, and went on drawing from the sequence as it had been set.

**Fix.** A draw that finds its series set since the snapshot looks at the barriers of the tables that the attempt has written. If one has moved, an open transaction gets 40001, and a message starts again.

**Cost.** A local read for each of those tables, after a `setval`. A transaction under replay gets that 40001 too.
