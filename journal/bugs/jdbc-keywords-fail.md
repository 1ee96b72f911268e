# JDBC's `getSQLKeywords` failed

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`, and the metadata test of `test/clients`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It calls `pg_get_keywords()`.

**Cause.** That function was missing.

**Fix.** It gives `word` and `catcode`, from the parser's own list.

**Cost.** None.
