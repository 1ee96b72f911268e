# A dump did not say that default privileges need their schema

- **Kind:** promise
- **State:** mended
- **Test:** `TestDumpsHaveTheDependenciesOfPostgreSQLs` in `internal/sql/sqltest`
- **Found by:** a comparison of the dependencies in Tidewater's and PostgreSQL's dumps

**How it showed.** It was the one dependency of PostgreSQL's dump that Tidewater's lacked, for a schema with every kind of object.

**Cause.** `pg_depend` had no rows for `pg_default_acl`.

**Fix.** It has them.

**Cost.** None.
