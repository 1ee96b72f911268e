# pg_depend lacked three kinds of row

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestObjectsHaveTheDependenciesOfPostgreSQLs` in `internal/sql/sqltest`
- **Found by:** a comparison with PostgreSQL

**How it showed.** A function did not depend on its language, a trigger's constraint on the trigger, or a partition's copy of an index on the partition. `pg_describe_object` took a materialized view's rule for a view's. No dump needed those.

**Cause.** Only the dependencies that show in a dump were compared with PostgreSQL's.

**Fix.** The rows are added. A test compares all of `pg_depend`, object by object, for a schema with every kind.

**Cost.** None.
