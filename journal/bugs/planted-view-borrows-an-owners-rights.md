# The owner of an enum set a superuser's sequence through a view that it had planted

- **Kind:** security
- **State:** mended
- **Test:** `TestRewriteForAStrangerUsesNothingThatALesserRolePlanted`, `TestSuperusersCopyRunsNothingThatTheTemplatesOwnerPlanted` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A superuser's table had a column of the enum, and a check whose function used bare names. The enum's owner planted a
view, a table with a default, or a strict function with a parameter's default, and renamed a label. Its `setval` ran as the superuser. So
did a function of its login role, once `SET ROLE` had made it the enum's owner. A function that a template's owner had planted also ran as a
superuser, if a superuser made the copy.

**Cause.** The fixes for [rewrites](rewrite-lends-an-owners-rights.md) and [copies](copy-lends-an-owners-rights.md) asked who runs the
statement, and not who wrote what runs. The first looked only at the bodies of functions.

**Fix.** Both use a function, a table or a view only if its owner has the rights of the table's owner already. That is checked with the
privileges, and so before any argument or default is computed.

**Cost.** Such a rewrite gets 42501, also if the table's functions use a third role's object on purpose. A member of both the enum's and the
table's owner, or a superuser, can run it. Such a copy gets 0A000 until the function has another owner.
