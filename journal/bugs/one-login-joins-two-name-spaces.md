# A tenant's payment was refused for another tenant's name, and then called committed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRoleInTwoSpacesDoesNotJoinThem` in `internal/sql/sqltest`, and `TestNamesKeepTheirRuleInAllShortHistories` in `internal/sql/session`
- **Found by:** a tester of 0.3.0

**How it showed.** A pool with one login took each tenant's role. Two tenants used one text. The second got 23505, and `tidewater.outcome` said `true`. In another history a superuser under two roles was told `false`, and then `true`.

**Cause.** Two names met on their login, whatever their spaces. And a question wrote no fate if earlier ones listed all its roles between them, although names met by the places in those lists.

**Fix.** By [the rule of names](../owners-of-names.md#one-space-and-doubt) a name is its space and its text, and a login joins nothing. A question writes its fate unless one that is there has all of its spaces.

**Cost.** A caller in several spaces gets 42501 for a commit in one of them, where it was told `true`, and must take a role first. So does every caller for a commit from before its space got a new name.
