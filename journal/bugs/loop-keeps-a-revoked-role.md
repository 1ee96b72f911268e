# The functions of a loop's query keep a role that its body has revoked

- **Kind:** security
- **State:** open
- **Test:** `TestLoopsFunctionsLoseARoleThatItsBodyRevokes` in `internal/sql/sqltest`

**How it showed.** A `FOR` loop calls a `SECURITY DEFINER` function for each row, and its body revokes a role from the function's owner. The
next call still has that role's privileges, where PostgreSQL gives 42501. That ends with the statement, before the revocation has committed.

**Cause.** Running code is not disturbed by a change to the roles, and a function keeps the owner that it was compiled with.

**Fix.** None has been tried. The function could look its owner up at each call, and a guard could forget who has passed when the roles
change.

**Cost.** None.
