# `DROP TABLE t, t_pkey` dropped the table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDropChecksTheKindOfWhatItHasDroppedItself` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A mutant of a script differed from PostgreSQL, which refuses the whole statement with 42809.

**Cause.** A name that had gone with an earlier one of the list was passed over, whatever its kind.

**Fix.** Its kind is checked in the catalog from before the statement: `dropRelation`.

**Cost.** None.
