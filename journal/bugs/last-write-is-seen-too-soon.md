# An `EXECUTE` and a deferred `STABLE` trigger saw a write that PostgreSQL hides

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** A deferred `STABLE` trigger saw the rows of the statement with which a simple query commits. A prepared write saw the last write of a SQL function among
its arguments, and updated those rows again. `commandcounter.txt` has the cases.

**Cause.** Every snapshot began a new command. In these two places PostgreSQL takes one without advancing its command counter.

**Fix.** The executor notes where that counter stands: at the start of the latest statement, or after it if PL/pgSQL ran it or a foreign key was checked.
Both places read as of that, and a write passes over the rows that share its command.

**Cost.** A transaction with a deferred trigger that is not volatile is run again only at its gateway, which knows by what protocol it came.
