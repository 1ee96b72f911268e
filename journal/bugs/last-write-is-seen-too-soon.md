# An `EXECUTE` and a deferred `STABLE` trigger saw a write that PostgreSQL hides

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLastWriteIsHiddenWherePostgreSQLHidesIt` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** A deferred `STABLE` trigger saw the rows of the statement with which a simple query commits. A prepared write saw the last write of a SQL function among
its arguments, and updated those rows again. A prepared query that locks saw all its arguments' writes, and in PostgreSQL none.

**Cause.** Every snapshot began a new command. In these places PostgreSQL takes one without advancing its command counter, so the last write is hidden unless something else has advanced it.

**Fix.** A first fix hid too much, and [let rows past a constraint trigger](constraint-trigger-misses-its-rows.md). `exec/counter.go` now hides a write only where its statement's caller says so:
the last statement of a simple query, and that of a function in SQL. Any other statement advances the counter. So do an immediate foreign key, a block with handlers, and a value of PL/pgSQL that is not immutable.
Of 500 generated cases, none hides a write that PostgreSQL 15 shows.

**Cost.** As in PostgreSQL, such a trigger no longer checks the rows of that last statement: make it `VOLATILE`. A one-message transaction that has one is run again at its gateway.
Where it is in doubt whether PostgreSQL has advanced the counter, [the write is still shown](small-differences-from-postgres.md).
