# `count(c)` counted the rows that a left join had not found

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lookalikes.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The whole row of a view, a subquery, a `WITH` query or a function on the nullable side was a row of NULLs, and
not NULL.

**Cause.** Only a table had a witness, a value that is NULL just when the join found nothing.

**Fix.** Every input on a nullable side has one. A merged view uses that of an input which is in all its rows.

**Cost.** One more slot for each such input.
