# A role with `TEMPORARY` ran its own code with the superuser as `session_user`

- **Kind:** security
- **State:** mended
- **Test:** `TestDroppingATemporaryTableRunsNoCodeOfItsOwners`, `TestLastingFunctionReturnsNoTemporaryTablesRow` in `internal/sql/sqltest`
- **Found by:** a developer who read the code

**How it showed.** The role made a column that was generated from a function that depended on a temporary table. When that table went, at
the commit or with the connection, the cascade rewrote the other table and ran its check. A `SECURITY DEFINER` function then saw `tidewater`
as `session_user`. The check could also name any schema, and, by never returning, keep the node from dropping anybody's temporary tables.

**Cause.** Temporary objects are dropped as the superuser, in the belief that this runs no code of a user's. And a lasting function could
return the rows of a temporary table.

**Fix.** Those drops refuse to use a user's function. No lasting function may return such rows, so that the end of a connection rewrites
nothing.

**Cost.** Such a `COMMIT` or `CREATE FUNCTION` gets 0A000.
