# After `SET CONSTRAINTS` or `NOTIFY`, a first `LOCK TABLE` showed old rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `FirstLockSeesItsHoldersSchemaChange` of `TestContract` in `test/e2e`
- **Found by:** a review

**How it showed.** A transaction at `REPEATABLE READ` began with `SET CONSTRAINTS`, `NOTIFY` or `LISTEN`, and then waited for `LOCK TABLE`. It was shown the rows from before the last holder's commit. PostgreSQL shows the newer ones.

**Cause.** [A lock moves the snapshot](first-lock-table-shows-old-rows.md) at that level only until the first query. Every statement counted as one, but for `LOCK` and those that the session answers by itself.

**Fix.** `sql/session/firstquery.go` lists the statements for which PostgreSQL takes no snapshot.

**Cost.** None.
