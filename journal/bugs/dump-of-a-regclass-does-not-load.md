# The rows of a table with a regclass column did not load from its dump

- **Kind:** promise
- **State:** mended
- **Test:** `TestCopyReadsTheNamesThatItWrites` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `COPY TO` wrote the table's name, and `COPY FROM` refused that with 22P02. The same held for `regtype` and the other aliases of `oid`.

**Cause.** `COPY FROM` read such a value only as a number.

**Fix.** It reads the text, and casts it.

**Cost.** None.
