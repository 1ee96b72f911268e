# The owner of a template ran a function of its own as a superuser

- **Kind:** security
- **State:** mended
- **Test:** `TestCopyLendsItsCreatorNoRightsOfATablesOwner` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A superuser's table had an index that holds a `regclass`, and whose function called another by a bare name. The
database's owner made a schema named after that superuser, put a function of that name there, and copied the database.

**Cause.** Such an index is [filled anew](copy-of-a-template-names-the-template.md) as the table's owner, with `"$user"` first in the search
path.

**Fix.** A copy runs a user's function only if its creator has the rights of the table's owner already.

**Cost.** Anybody else gets 0A000 for such a template.
