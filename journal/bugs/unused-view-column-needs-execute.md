# A query got 42501 for a function in a view's column that it did not use

- **Kind:** promise
- **State:** open
- **Test:** `TestUnusedColumnOfAViewNeedsNoExecute` in `internal/sql/sqltest`

**How it showed.** `SELECT n FROM ranked` is refused if another column of the view calls an immutable or stable function that the role may
not. PostgreSQL 15 drops that column, and answers.

**Cause.** A view that calls a user's function in a column is not merged into the query, and computes all its columns.

**Fix.** None has been tried. Left to try: leave out the unused columns that are not volatile, once the whole statement has been compiled.
Meanwhile grant `EXECUTE`, or make a view without the column.

**Cost.** None.
