# A stored `role` setting that could no longer be taken refused every statement

- **Kind:** hang
- **State:** mended
- **Test:** `TestStoredRoleThatCannotBeTakenLocksNobodyOut` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `ALTER DATABASE … SET role = staff` and `DROP ROLE staff`, every new connection got 22023 for each statement, the superuser's too.

**Cause.** The setting was applied at login without a check.

**Fix.** A login leaves out a stored role that it may not take, as PostgreSQL does.

**Cost.** None.
