# A role read a child's row in the error of a cascade

- **Kind:** security
- **State:** mended
- **Test:** `TestCascadeShowsNoRowThatItsCauserMayNotRead` in `internal/sql/sqltest`
- **Found by:** a developer who read the code

**How it showed.** It had no privilege on the child. It changed a parent so that the action broke a constraint of the child, and the detail
showed the whole row. PostgreSQL does the same, but docs/use/roles.md says that this takes `SELECT`.

**Cause.** The action runs as the child's owner, and only that role was asked.

**Fix.** Whoever caused the action needs `SELECT` too.

**Cost.** None.
