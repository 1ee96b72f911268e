# A login under a role with a name space was told `false` of a commit in its own

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCallersThatAreTiedAcrossSpacesAreInDoubt` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** An office took a reporting role, and asked after its gate's request. 0.3.0 had said `true`.

**Cause.** The space of the role took the place of the login's.

**Fix.** The caller is [tied](../owners-of-names.md#ties) to the space that is set for its login, and a fate records that.

**Cost.** It gets 42501, and not `true`. A space that the login has from another group [counts only for questions](office-under-a-role-is-taken-for-a-pool.md).
