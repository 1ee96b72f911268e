# A COPY took data from a role that may not insert

- **Kind:** security
- **State:** mended
- **Test:** `TestCopyTakesNoDataWithoutThePrivilege` in `internal/sql/session`
- **Found by:** the outside review of 8a43593f

**How it showed.** A role with no privileges filled a disk with the data of unfinished copies.

**Cause.** Privileges were checked when the data was loaded, and a `WHERE` needed none.

**Fix.** They are also checked before the client is asked for data. A `WHERE` that reads a column needs `SELECT`, as in PostgreSQL 15.18.

**Cost.** A prepared `COPY` takes a snapshot more.
