# The dump of a table that names itself in a `regclass` default did not load

- **Kind:** promise
- **State:** mended
- **Test:** `TestNewTableMayNameItselfInALiteral` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** `CREATE TABLE log (source regclass DEFAULT 'public.log'::regclass)` got 42P01.

**Cause.** The literal was looked up in the catalog as the statement had found it.

**Fix.** If a default or a `CHECK` names a relation that is not there, it is compiled again with what the statement has made so far.

**Cost.** None.

**Repair.** A default that names an index, which a dump makes later, or a view that names itself in such a literal, must still be set by hand after the load.
PostgreSQL 15 does not load its own dump of those either.
