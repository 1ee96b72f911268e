# A role with no privileges stopped every commit with a few dozen short schema changes

- **Kind:** security
- **State:** mended
- **Test:** `TestLongListsInSchemaChangesCanBeStopped` and `TestLimits` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `ALTER DEFAULT PRIVILEGES` with 900 roles, schemas and grantees made 700 million turns. It took no slot, and heeded neither
`statement_timeout` nor its client's going. So did the lists of `GRANT`, `ALTER TABLE`, `DROP`, `TRUNCATE` and `CREATE TYPE`, and a repeated `PASSWORD`.
A view or a query with 60 natural joins of a wide table took over a minute to compile, and never gave way.

**Cause.** Schema changes counted their work on rows, but not that on the catalog.

**Fix.** Each item of a statement's list pays for a search of the catalog, and each stored text for being scanned or compiled (`ddl/work.go`).
The ordering of joins is paced like the rest of compiling, and bounded.

**Cost.** A large schema change now takes its turn among long statements. A join of 64 tables may have 8,000 conditions (54001).
