# A view of the whole row of an aliased join showed a column that was added later

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a comparison of schema changes with PostgreSQL 15, after 8a43593f

**How it showed.** `SELECT j::text FROM (l JOIN r USING (id)) j` gave the view's readers each new column of `r`.

**Cause.** A join's row has no type of its own, so the stored text took its members from the tables anew.

**Fix.** When a table or a view in such a join gains a column, the stored text gets a subquery of its former columns in its place.

**Cost.** Those columns then count as used by the view. A view keeps the columns that it has gained under 0.1.0.
