# The functions of an open cursor kept privileges that had been revoked

- **Kind:** security
- **State:** mended
- **Test:** `TestRevocationReachesTheFunctionsOfAnOpenCursor` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** After a `REVOKE` the transaction's own statements were refused, but a cursor from before it could still read the table
through a function.

**Cause.** A cursor's query learnt of the node's newer catalog only when it was declared.

**Fix.** Each fetch passes that on. What the query itself names stays as it was checked at `DECLARE`, as in PostgreSQL.

**Cost.** None.
