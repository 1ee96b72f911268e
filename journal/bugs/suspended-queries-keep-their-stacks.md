# Suspended queries kept gigabytes of stack that no budget counted

- **Kind:** security
- **State:** mended
- **Test:** `TestStacksOfSuspendedQueriesAreCharged` in `internal/sql/session`

**How it showed.** A statement with 800 `WITH` queries, each of which had called a recursive function for its first row, took 1.6 GB and was
charged 50 MB. The cursors of PL/pgSQL could do the same.

**Cause.** Each is a coroutine, charged 64 KiB. Its stack stays as large as its deepest call made it, and a collection takes back only half.

**Fix.** A suspended query is charged for the deepest call that it has made, until it ends.

**Cost.** A statement with dozens of such queries, each of which recurses very deeply, gets 54000.
