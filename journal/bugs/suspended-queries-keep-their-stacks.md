# Suspended queries kept gigabytes of stack that no budget counted

- **Kind:** security
- **State:** mended
- **Test:** `TestStacksOfSuspendedQueriesAreCharged` and `TestStacksOfSuspendedPortalsAreCharged` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A statement with 800 `WITH` queries, each of which had called a recursive function for its first row, took 1.6 GB and was
charged 50 MB. The cursors of PL/pgSQL and portals could do the same.

**Cause.** Each is a coroutine, charged a fixed amount. Its stack stays as large as its deepest call made it, and a collection takes back
only half.

**Fix.** A suspended query is charged for the deepest call that it has made, until it ends.

**Cost.** A statement with dozens of such queries, each of which recurses very deeply, gets 54000, and a transaction with such portals
53000.
