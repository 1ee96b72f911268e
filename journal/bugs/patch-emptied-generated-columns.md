# An update by key set generated columns to NULL

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A table had a generated column and a trigger `BEFORE UPDATE OF` some column. An update of one row by its key, which set other columns, stored NULL in the generated one.

**Cause.** With such a trigger every generated column counts as set, so that triggers fire as in PostgreSQL. The patch encoded the columns that count as set. No trigger had fired, so nothing had computed them.

**Fix.** A patch goes by the columns that may change. The test of typed programs now makes up triggers with `UPDATE OF` too.

**Cost.** None.
