# After an upgrade, a role that could call one function could run its own code as that function's owner

- **Kind:** security
- **State:** mended
- **Test:** `TestDefinitionsFromBeforeSchemasKeepTheirMeaning` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A backup from before there were schemas was restored. A temporary view then hid the table of a `SECURITY DEFINER` function. After the same
upgrade, a default that had called a user's `nextval(text)` called the built-in one.

**Cause.** That release stored `TEMPORARY` for `PUBLIC`, which permitted nothing, and accepted `SET search_path` without storing it. Its texts have bare names.

**Fix.** The upgrade takes `TEMPORARY` away, and gives every function the path `public, pg_temp`. Bare calls are bound by that release's rules (migrate/rebind.go).

**Cost.** Such functions no longer go by their caller's path, until `ALTER FUNCTION … RESET search_path`.

**Repair.** A cluster that has already restored such a backup cannot tell those grants from deliberate ones. Run `REVOKE TEMPORARY ON DATABASE tidewater FROM PUBLIC`, and
`ALTER FUNCTION … SET search_path = public, pg_temp` for each row of `SELECT oid::regprocedure FROM pg_proc WHERE prosecdef AND proconfig IS NULL`.
