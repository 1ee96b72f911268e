# `COLLATE "C"` was accepted and forgotten

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `collations.txt`; `TestDatabaseKeepsItsCharacterType`
- **Found by:** an outside review of 099e3b7

**How it showed.** A column with `COLLATE "C"` and a check for `^[[:alnum:]]+$` took `café1`. `upper` and `ILIKE` differed too, and so did a database with `LC_CTYPE 'C'`.

**Cause.** The collation was taken to be only an order, and that is the same.

**Fix.** [Columns, databases and expressions keep their collation.](../options.md#collations)

**Cost.** None for a statement that meets no collation.
