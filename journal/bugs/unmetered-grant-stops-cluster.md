# A role with no privileges stopped every commit with a few dozen short schema changes

- **Kind:** security
- **State:** mended
- **Test:** `TestLongListsInSchemaChangesCanBeStopped` in `internal/sql/engine`

**How it showed.** `ALTER DEFAULT PRIVILEGES` with 900 roles, schemas and grantees made 700 million turns. It took no slot, and heeded neither
`statement_timeout` nor its client's going. So did the lists of `GRANT`, `ALTER TABLE`, `DROP`, `TRUNCATE` and `CREATE TYPE`, and a repeated `PASSWORD`.

**Cause.** Schema changes counted their work on rows, but not that on the catalog.

**Fix.** Each item of a statement's list pays for a search of the catalog, and each stored text for being scanned or compiled (`ddl/work.go`).

**Cost.** A large schema change now takes its turn among long statements.
