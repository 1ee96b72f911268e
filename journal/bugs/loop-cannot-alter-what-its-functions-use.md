# A loop's body could not truncate, alter or comment on a table that its query's functions use

- **Kind:** promise
- **State:** mended
- **Test:** `TestLoopMayChangeWhatItsQuerysFunctionsRead` and `TestScripts/renewed.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** If the query of a `FOR` loop locks rows or calls a volatile function, the body got 55006 for `TRUNCATE`, `ALTER TABLE`,
`COMMENT` or `REVOKE` on a table that the query's functions use. PostgreSQL accepts these, and refuses only some of them on a table that the
query itself reads. Nothing was committed.

**Cause.** Such a query [takes turns with the body](loop-runs-its-query-first.md), and its functions were compiled with it, for the old
definitions.

**Fix.** Between two rows none of the query's functions is under way. After a change to something that they use, each call of a volatile
function looks it up again, and compiles it for the present schema. A function that is not volatile reads through the query's view, which
would hide a new index's entries from it. So it keeps its code and its tables as they were, and only its privileges are checked afresh.
Comments and triggers no longer disturb a query that only reads.

**Cost.** For the rest of such a statement, a function is compiled once for each change of the schema. As in PostgreSQL, the body cannot
alter or truncate a table that the query itself reads. Unlike there, it cannot rename that, alter a sequence or an enum that the query
names, or replace a function of it that is not volatile.
