# An open transaction went on reading through a view whose owner had lost the table

- **Kind:** security
- **State:** mended
- **Test:** `TestRevocationsReachOpenTransactions` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After `REVOKE SELECT`, the table was refused and the view was not. Nor was a `SECURITY DEFINER` function whose owner had been dropped.

**Cause.** The owner's privileges were checked once, while compiling. And a role that the newer catalog lacked was taken for a superuser.

**Fix.** A statement keeps what its views need, and checks it against the newer catalog, for whoever owns each view there. A dropped role has lost everything.

**Cost.** None.
