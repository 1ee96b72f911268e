# A view of the whole row of an aliased join showed a column that was added later

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a comparison of schema changes with PostgreSQL 15, after 8a43593f

**How it showed.** `SELECT j::text FROM (l JOIN r USING (id)) j` gave the view's readers each new column of `r`.

**Cause.** A join's row has no type of its own, so the stored text took its members from the tables anew.

**Fix.** When a table, a view or a function's result in such a join gains a column, the stored text gives that an alias which begins with `?added? `. An aliased join passes on no column of such a name, and the table's own row then has the real names of all its columns.
The first fix put a subquery of the former columns in the table's place. A review showed that this broke `tableoid`, `FOR UPDATE` and the table's own row within the join, and missed functions.

**Cost.** The view's definition shows the alias. A view keeps the columns that it has gained under 0.1.0, and a node of that release still shows new ones.
