# A role made things in a schema without CREATE, and made them depend on a type without USAGE

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts/securityfixes.txt` and `TestLateSecurityFixes` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A table's owner could add indexes and sequences to a schema that was closed to it, take any name there by a rename, and give the table to a role that could not have
made it. A view, a check or a default could name any enum, and so keep its owner from dropping it. An extension could be temporary, and a function have over 100 arguments.

**Cause.** These checks of PostgreSQL's were missing.

**Fix.** They are made.

**Cost.** A table's owner now needs `CREATE` on its schema to index or rename it.
