# An `EXECUTE` and a deferred `STABLE` trigger see a write that PostgreSQL hides

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestLastWriteIsHiddenWherePostgreSQLHidesIt` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** A deferred `STABLE` trigger sees the rows of the statement with which a simple query commits. A prepared write sees the last write of a SQL function among
its arguments, and updates those rows again. A prepared query that locks sees all its arguments' writes, and in PostgreSQL none. This breaks P41.
To get the same from both, make the trigger `VOLATILE`, or call the function first.

**Cause.** Every snapshot begins a new command. In these places PostgreSQL takes one without advancing its command counter, so the last write is hidden unless something else has advanced it.

**Fix.** One was made, and undone. It hid the latest statement's writes, unless PL/pgSQL had run that or a foreign key had been checked.
But much more advances the counter, so it [let rows past a constraint trigger](constraint-trigger-misses-its-rows.md). A fix must follow every such place, and also which SQL functions PostgreSQL inlines.

**Cost.** None.
