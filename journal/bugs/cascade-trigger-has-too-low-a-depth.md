# `pg_trigger_depth()` was one too low under a foreign key's action

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `triggers.txt`
- **Found by:** a comparison with PostgreSQL 15, on real processes

**How it showed.** A `BEFORE DELETE` trigger that lets only cascades through, by `pg_trigger_depth() > 1`, skipped the deletion of a child whose parent had gone. The orphan stayed.

**Cause.** In PostgreSQL an action is run by a trigger, which counts. Here it is a routine of its own, which did not.

**Fix.** That routine raises the depth while its statement runs: `plan/foreignkey.go`. `AFTER` triggers run among the reactions of the outer statement, at its depth, as in PostgreSQL.

**Cost.** None.
