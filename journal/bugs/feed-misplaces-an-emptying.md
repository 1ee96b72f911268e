# After a `ROLLBACK TO`, the change feed showed a `TRUNCATE` or a rewrite in the wrong place among its commit's rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFeedShowsAnEmptyingInItsPlaceAfterARollback` in `test/e2e`
- **Found by:** a tester of clients

**How it showed.** A migration tried `ALTER COLUMN TYPE` in a savepoint, failed, cleaned its data and tried again. A copy that was kept from
`tidewater.changes` ended with the old values. In other cases it kept a row that was truncated, or lost one that was inserted afterwards.

**Cause.** A commit has its keys in the order in which they were first touched, also by what was rolled back. The key that announces an
emptying, and those of a table's id that was given out again, kept their early places. The feed trusted that order.

**Fix.** In a commit that empties a table, the feed sorts each table's writes by its ids, which only rise, with each emptying after the
rows of its id. Tables keep their places among each other.

**Cost.** Such a commit's list of writes is copied and sorted as it is read.

**Repair.** The tables were right. Old commits now show rightly too, so read them again, or take the copy anew.
