# `pg_restore --jobs` got 40001 for most tables, and left them empty

- **Kind:** promise
- **State:** mended
- **Test:** `TestLoadersOfEmptyTablesDoNotAbortEachOther` in `internal/sql/session`
- **Found by:** a tester of the operator's tools

**How it showed.** With four jobs into an idle cluster, it printed errors and exited with 1, after it had built the keys of empty tables.

**Cause.** Each job sends `BEGIN; TRUNCATE TABLE ONLY t; COPY t …; COMMIT` for a table of its own, and does not retry. A `TRUNCATE` is a
schema change, and any other schema change aborts an open transaction that has made one.

**Fix.** `TRUNCATE ONLY` of one table that is empty changes no definition: `plan/truncate.go`. It reads the table, and commits only if that is
still empty. With a `TRUNCATE` trigger, a foreign key that refers to the table, or `RESTART IDENTITY`, it is a schema change as before.

**Cost.** An open transaction with that form gets 40001 if another fills the empty table meanwhile, or changes the first row of one that
is not empty. The change feed shows nothing of a `TRUNCATE ONLY` that found no row.
