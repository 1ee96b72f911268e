# A superuser under a role was told `false` of its own commit

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSuperuserUnderARoleLearnsOfItsCommitInAnothersFunction` in `internal/sql/sqltest`
- **Found by:** a review of earlier fixes, on real processes. No release had it

**How it showed.** After `SET ROLE gate` it committed a name, and asked through a `SECURITY DEFINER` function of a third role.

**Cause.** The question spoke for the function's owner and the roles that the login is in. A superuser can take a role without being in it.

**Fix.** It also speaks for the role that the connection has taken.

**Cost.** None. A superuser that asks under another role is still told `false`, [by design](../owners-of-names.md).
