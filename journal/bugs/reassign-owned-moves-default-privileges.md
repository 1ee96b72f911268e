# `REASSIGN OWNED` opened the heir's later tables to whom the old owner had chosen

- **Kind:** security
- **State:** mended
- **Test:** `TestReassignOwnedLeavesDefaultPrivileges` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Any role may set its own default privileges. Once a superuser had reassigned its objects to `tidewater`, every new table
of `tidewater` had those grants.

**Cause.** Default privileges were reassigned like any other object.

**Fix.** They stay with their role, as in PostgreSQL, until `DROP OWNED`.

**Cost.** None.

**Repair.** If `REASSIGN OWNED` was ever run, look in `pg_default_acl` for grants that the heir did not choose. Revoke them with `ALTER
DEFAULT PRIVILEGES`, and from the objects that it has made since.
