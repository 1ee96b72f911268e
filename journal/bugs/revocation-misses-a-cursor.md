# The functions of an open cursor kept privileges that had been revoked

- **Kind:** security
- **State:** mended
- **Test:** `TestRevocationReachesTheFunctionsOfAnOpenCursor` in `internal/sql/session`

**How it showed.** After a `REVOKE` the transaction's own statements were refused, but a cursor from before it could still read the table
through a function.

**Cause.** A cursor's query learnt of the node's newer catalog only when it was declared.

**Fix.** Each fetch passes that on. What the query itself names stays as it was checked at `DECLARE`, as in PostgreSQL.

**Cost.** None.
