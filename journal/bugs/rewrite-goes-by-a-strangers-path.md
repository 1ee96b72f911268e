# The owner of an enum could run its own code as the owner of any table that had the type

- **Kind:** security
- **State:** mended
- **Test:** `TestRewritingAnothersTableGivesNoRights` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With its own schema first in `search_path`, or a temporary view, a role renamed a label or dropped the type with `CASCADE`. The function of a
superuser's `CHECK` then called the role's, as the superuser. A check that failed showed the role its row.

**Cause.** Both rewrite the table, which runs its expressions as its owner, but by the search path of whoever caused that.

**Fix.** For a role that does not own the table they go by `"$user", public, pg_temp`, and errors have no detail.

**Cost.** Such a rewrite fails if the table's functions need another path and do not set it.
