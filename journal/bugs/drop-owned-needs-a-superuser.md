# `DROP OWNED` and `REASSIGN OWNED` were refused to a role's members

- **Kind:** promise
- **State:** mended
- **Test:** `TestMemberDropsAndReassignsWhatARoleOwns` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** They got 42501, though the documents say that both work as in PostgreSQL.

**Cause.** Both asked for a superuser.

**Fix.** A member may run them, if it could do all that they do object by object. Where it could not revoke a grant it gets a warning, as in
PostgreSQL, and the grant stays.

**Cost.** None.
