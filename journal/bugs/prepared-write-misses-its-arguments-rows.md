# A prepared write missed the rows that its arguments had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester who read a mend, and compared it with PostgreSQL and with 0.1.0

**How it showed.** `EXECUTE pay(place(1))` updated nothing, though `place` had inserted the row. If the function had updated the row, the statement got 27000.
It was never released. `evaluations.txt` has the cases.

**Cause.** One of [many small mends](small-differences-in-plain-sql.md) gave every `EXECUTE` a snapshot from before its arguments. PostgreSQL does that only for a query.

**Fix.** A statement that changes or locks rows takes its snapshot after its arguments, as in 0.1.0.

**Cost.** Such a statement sees all that its arguments have written. PostgreSQL hides their very last write from it.
For a query that locks, PostgreSQL hides them all, and fails with XX000 on a row that they have updated.
