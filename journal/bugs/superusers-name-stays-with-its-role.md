# A superuser that changes its role can commit one name twice

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestSuperuserGivesANameOnceWhateverItsRole` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A superuser's connection gave a name under `SET ROLE`, and again after `RESET ROLE`. Both committed. Under a third role it was told `false`. 0.1.0 does not have this bug.

**Cause.** From format 10, a superuser that has taken a role [gives the name to that role alone](../owners-of-names.md). Any other login keeps a share in it.

**Fix.** None yet. To give the name to the login too would mend it. But a pool that logs in as a superuser, and takes a role for each tenant, would then share all tenants' names.

**Cost.** None.
