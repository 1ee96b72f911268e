# A role's large functions made each schema change stop all commits for seconds

- **Kind:** security
- **State:** mended
- **Test:** `TestCatalogIsBounded` in `internal/sql/engine`

**How it showed.** With 40 MB of functions, a role's changes of its own password stopped every site.

**Cause.** The catalog is one row, which each change sends to every node, and it had no bound.

**Fix.** It may grow to 16 MiB, of which the last 4 are for superusers, and another role may own 4 MiB (54000). A change counts the catalog's size as
work.

**Cost.** New limits: 4 MiB is about 4,000 tables of ten columns. A catalog that is already larger can be changed in any way that does not enlarge it.
