# The functions of a loop's query kept a role that its body had revoked

- **Kind:** security
- **State:** mended
- **Test:** `TestLoopsFunctionsLoseARoleThatItsBodyRevokes` and `TestLoopsFunctionsLoseASequenceWithTheRole` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A `FOR` loop called a `SECURITY DEFINER` function for each row, and its body revoked a role from the function's owner.
The next call still had that role's privileges, where PostgreSQL gives 42501.

**Cause.** Running code is not disturbed by a change to the roles. A function kept the owner that it was compiled with, and a guard
remembered who had passed.

**Fix.** Once a function has changed the roles, and until its statement ends, each guard checks its user and the owners of its views against
the present roles, and remembers nothing. A function looks its owner up at each call.

**Cost.** The rest of such a statement checks privileges at each call.
