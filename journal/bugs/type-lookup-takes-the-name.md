# JDBC's lookup of a type took a statement's name, whose outcome was then true although it had failed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameGoesToRealWork` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** With autocommit, a named `INSERT` had a `jsonb` parameter, and broke a constraint. `tidewater.outcome` said `true`, but
only at a connection's first use of that type.

**Cause.** JDBC asks `pg_type` for the OID by a query of its own, between the `SET` and the statement. That was the next transaction.

**Fix.** Outside a block, a query of only `pg_type` and `pg_namespace`, which calls no function but the four that JDBC uses there, counts as
part of preparing a statement. The server cannot know every query that a driver or a pool may send. A name that is set just after `BEGIN` is safe from all.

**Cost.** Such a query cannot be named, unless it is in a block.

**Repair.** Check requests that were taken for done on a `true`, if they were among the first of their connection.
