# A `STABLE` function found no rows after `CREATE INDEX`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStableFunctionDoesNotTakeANewIndexForEmpty` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A function that is not volatile, and uses `EXECUTE`, counted 0 rows where there were some, once an index or a primary key
had been added by the body of its loop, by another function of its statement, or between two fetches of its cursor.

**Cause.** It reads through its caller's view, which hides all that has been written since, the new index's entries too. But it is compiled
for the present schema, and chose that index.

**Fix.** A view knows its catalog. To read one of its tables by an index or a copy that it does not know gives 55006.

**Cost.** PostgreSQL answers such a query. After `TRUNCATE` it finds no rows, as this did before.
