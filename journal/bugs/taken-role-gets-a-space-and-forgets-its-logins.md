# A role that got a name space forgot the names of the logins that took it

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestTakenRoleThatGetsASpaceRemembersItsLogins` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** A pool under that role was told `true`, and after the change `false`. Its copy charged twice.

**Cause.** Until then the role went by each login's space. It had left none of its own, so nothing was noted.

**Fix.** The catalog counts such changes, and a fate records the count. For older fates the caller is [tied](../owners-of-names.md#ties) to its login's spaces.

**Cost.** A byte a name. A pool's second tenant that is granted before it gets its space is in doubt with the first one's older names.
