# Any role could change what is logged, by naming a superuser for a moment

- **Kind:** security
- **State:** mended
- **Test:** `TestRoleIsCheckedHoweverItIsSet` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** One `SELECT` of three `set_config` calls took the role `tidewater`, turned the statement log off, and left the role again. A login with `-c role=tidewater` did as well.

**Cause.** A role was checked only by the next statement that ran under it. The test for a superuser's settings believed the name, and went by whichever catalog the node had seen last, which may be old or never commit.

**Fix.** `engine.CheckRole` is the one rule. Statements, logins and the test for a superuser all call it, the last two by the site's newest committed catalog. Each `set_config` of the role is checked like `SET ROLE`.

**Cost.** A login that names a role reads the catalog once more.
