# A loop's body cannot truncate, alter or comment on a table that its query's functions use

- **Kind:** promise
- **State:** open
- **Test:** `TestLoopMayChangeWhatItsQuerysFunctionsRead` in `internal/sql/sqltest`

**How it showed.** If the query of a `FOR` loop locks rows or calls a volatile function, the body gets 55006 for `TRUNCATE`, `ALTER TABLE`,
`COMMENT` or `REVOKE` on a table that the query's functions use. PostgreSQL accepts these, and refuses only some of them on a table that the
query itself reads. Nothing is committed.

**Cause.** Such a query [takes turns with the body](loop-runs-its-query-first.md), and its functions were compiled with it, for the old
definitions.

**Fix.** [Grants and foreign keys](loop-cannot-grant.md) have been exempted. For the rest the functions would have to be compiled again
between two rows, which has not been tried. Meanwhile, collect the rows in an array, and loop over that.

**Cost.** None.
