# A role's large functions made each schema change stop all commits for seconds

- **Kind:** security
- **State:** mended
- **Test:** `TestCatalogIsBounded` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With 40 MB of functions, a role's changes of its own password stopped every site.

**Cause.** The catalog is one row, which each change sends to every node, and it had no bound.

**Fix.** It may grow to 8 MiB, of which the last is for superusers, and another role may own 4 MiB (54000). A change counts the catalog's size as
work. With three nodes on three cores and changes without a pause, the longest wait for a commit was 0.3 s at 4 MB, 1.1 s at 8 MB, and 7.1 s at 15 MB,
which was the first bound to be tried.

**Cost.** New limits: 4 MiB is about 4,000 tables of ten columns. A catalog that is already larger can be changed in any way that does not enlarge it.
