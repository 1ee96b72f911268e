# Two logins of different name spaces took one role, and each committed one name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCallersThatAreTiedAcrossSpacesAreInDoubt` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** The role had no space, so each went by its login's. Their copies had met in 0.3.0. So had those of a superuser under two roles.

**Cause.** Fates of two spaces were compared by their spaces alone.

**Fix.** Callers that act as one role, or have one superuser's login, are [tied](../owners-of-names.md#ties). A `false` under a role writes a fate of its own, so that it binds them.

**Cost.** Tenants that share such a role or login get 23505 and 42501 for each other's texts. Give each a role with a space, and the pool an ordinary login.
