# The owner of an enum ran a function of its own as a superuser

- **Kind:** security
- **State:** mended
- **Test:** `TestChangeOfAnEnumLendsItsOwnerNoRightsOfATablesOwner` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A superuser's table had a column of the enum, and a check whose function called another by a bare name. The enum's owner
planted a function of that name, and renamed a label or dropped the type. Its function then read the superuser's tables.

**Cause.** Both statements rewrite the table, which runs its expressions as its owner. PostgreSQL rewrites nothing there.

**Fix.** A rewrite for a stranger calls no function that the stranger owns, itself or through a role.

**Cost.** Such a statement gets 42501, also if the table names that function on purpose. A member of both roles, or a superuser, can run it.
