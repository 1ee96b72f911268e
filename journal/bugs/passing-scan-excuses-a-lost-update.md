# At READ COMMITTED, a query about other rows let a lost update pass

- **Kind:** lost data
- **State:** mended
- **Test:** `TestRowIsReadAgainOnlyIfAQueryReturnsIt`, `TestQueryThatFailsHasNotReadItsRowsAgain`, `TestRowThatIsLeftInAPortalIsNotReadAgain`, `TestLostUpdateIsFoundInAWideTable` and `TestLostUpdateIsFoundInARowThatHasMoved` in `internal/harness/sim`, and `TestReadCommittedSchedulesGoAsInPostgreSQL` in `test/e2e`
- **Found by:** schedules of two clients on a lab, before the level was released

**How it showed.** A client read 100, another made that 105, and the client's 90 was committed. That happened if

- a query in between went through the row and did not return it: a filter on an expression, a sort with a limit, a join, an aggregate;
- a query in between came to the row, and then failed;
- `EXPLAIN ANALYZE` ran a query of the row, or a cursor `WITH HOLD` had it and was not fetched so far;
- a statement that writes returned the row, but past its portal's row limit;
- it read a column 63 places away in between;
- the row got another primary key or partition, or its table was rewritten;
- it had the 100 from a `RETURNING`, and went back to a savepoint.

**Cause.** The transaction was told which rows a scan had gone through, by their keys and by the conflict check's mask of columns. All three may say too much. That is safe in what accuses a write, but they also excused it.

**Fix.** A row [has been read again](../read-committed.md#which-rows-a-query-has-read-again) only if a query returns the column or locks the row. Columns are kept in exact sets. A transaction that moves a row takes along what it has missed.
If a row that it has seen is gone, the commit logs tell which keys were inserted by a commit that deleted another, and those count as changed. So do all rows after another's rewrite. `RETURNING` is a read.

**Cost.** A second read by another aggregate, by a window, by a cursor `WITH HOLD`, by a write whose rows are fetched in parts or through a subquery in `FROM` no longer counts, so a write after it gets 40001 if the column has changed since the first.
At every level, a query that lists a table's columns now decodes and sorts its key too.
