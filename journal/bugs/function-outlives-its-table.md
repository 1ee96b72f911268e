# `DROP … CASCADE` kept a function that returns the rows of the dropped table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `oddforms.txt`: after `DROP SCHEMA s CASCADE` a function that `RETURNS SETOF s.u` was still there, with the views that
call it.

**Cause.** The search for what is left dangling did not look at a function's row type.

**Fix.** It does. A function whose table an earlier release has dropped stays.

**Cost.** As in PostgreSQL, such a table can be dropped only with `CASCADE`.
