# `new := (SELECT t FROM …)` stored the whole row's text in the first column

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The other columns became NULL. `RETURN` did the same. A `coalesce` or a `CASE` of rows was evaluated once for
each field, and `new := old` in an `INSERT` gave a row of NULLs.

**Cause.** The text of the expression was rewritten into a query by its form, and any other form was taken for the first field.

**Fix.** The expression is evaluated once, as a row, and then taken apart: `plpgsql/row.go`. What is no row is 42804, and a row
whose columns cannot be told is 0A000. That is, unless it turns out to have the target's types.

**Cost.** A scalar can no longer stand for a row of one column, which PostgreSQL refuses too.

**Repair.** Look for values of the form `(a,b)` in the first column of tables that such a trigger fills.
