# An open transaction read a revoked table through a view or a function that it made for the role that it had lost

- **Kind:** security
- **State:** mended
- **Test:** `TestOpenTransactionMakesNothingForARoleThatItHasLost` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After `REVOKE staff FROM gate` or `NOSUPERUSER`, `CREATE VIEW`, `ALTER VIEW … OWNER TO staff` and a query of that view gave the rows.

**Cause.** Schema changes checked ownership and membership only in the snapshot, since they cannot commit once the catalog has changed. What they make can be used before that.

**Fix.** They check the newer catalog too.

**Cost.** None.
