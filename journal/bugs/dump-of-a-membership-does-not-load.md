# The memberships that `pg_dumpall` wrote did not load

- **Kind:** promise
- **State:** mended
- **Test:** `TestMembershipLoadsAsItIsDumped` in `internal/sql/sqltest`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** Each got 0A000.

**Cause.** `GRANT` of a role refused `GRANTED BY`, which every dump has.

**Fix.** It takes any role that exists.

**Cost.** `pg_auth_members` still shows `tidewater` as each grantor.
