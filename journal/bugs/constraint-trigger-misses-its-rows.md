# A deferred `STABLE` trigger did not see the rows that it was to check

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLastWriteIsSeenWherePostgreSQLShowsIt` in `internal/sql/sqltest`
- **Found by:** a review of fixes, by comparison with PostgreSQL 15

**How it showed.** Outside a transaction block, such a trigger missed the rows of a `COPY`, an `EXECUTE` or a `CALL`, and those of any write of a table whose other trigger
calls `now()`. So rows were committed that PostgreSQL refuses. A prepared `UPDATE` could also pass over a row that its argument had written. It was never released.

**Cause.** A fix [hid the last write](last-write-is-seen-too-soon.md) in far more cases than PostgreSQL does.

**Fix.** That fix is undone.

**Cost.** Its bug was open again, until a more careful fix.
