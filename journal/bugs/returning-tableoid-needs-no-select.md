# `RETURNING tableoid` needed no `SELECT` on its table

- **Kind:** promise
- **State:** mended
- **Test:** `TestReturningNeedsSelectOnlyToReadTheRow` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A role that may only write a table was answered for `INSERT … RETURNING tableoid`. PostgreSQL gives 42501. It learned only the table's OID: a partitioned table was refused.

**Cause.** [`RETURNING` asks for the privilege if it reads the row](returning-needs-select.md), and the `tableoid` of a plain table read nothing.

**Fix.** It counts as a column of the row.

**Cost.** None.
