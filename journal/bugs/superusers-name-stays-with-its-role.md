# A superuser that changes its role could commit one name twice

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSuperuserGivesANameOnceWhateverItsRole` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A superuser's connection gave a name under `SET ROLE`, and again after `RESET ROLE`. Both committed. Under a third role it was told `false`. 0.1.0 does not have this bug.

**Cause.** From format 10, a superuser that had taken a role gave the name to that role alone. Any other login kept a share in it.

**Fix.** [Every login owns the names that it gives](../owners-of-names.md). `TestRoleNeitherLearnsNorForbidsAnothersName` had used one superuser under two roles for its strangers, and now uses two logins.

**Cost.** A pool that logs in as a superuser, and takes a role for each tenant, shares all tenants' names, like any other pool.
