# A query got 42501 for a function in a view's column that it did not use

- **Kind:** promise
- **State:** mended
- **Test:** `TestUnusedColumnOfAViewNeedsNoExecute` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `SELECT n FROM ranked` was refused if another column of the view called an immutable or stable function that the role may
not. PostgreSQL 15 drops that column, and answers.

**Cause.** A view that calls a user's function in a column is not merged into the query, and computed all its columns.

**Fix.** Each column of a view, a subquery in `FROM`, a `WITH` query or a `UNION ALL`, and each aggregate, has a demand: see `plan/demand.go`.
One that calls a user's function, if only through another column, is computed only if something that is computed reads it, or if it is
volatile. Every call that is made still checks its privilege. Under the tag `postgres`, `TestNoColumnThatIsReadIsLeftOut` compares random
nests of queries side by side.

**Cost.** A test for each such value. An unread column with a window function is still computed, and so still needs `EXECUTE` on what that calls.
