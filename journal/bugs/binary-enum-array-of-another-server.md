# A binary array of an enum from another server got 42804

- **Kind:** promise
- **State:** mended
- **Test:** `TestBinaryArrayOfAnEnumMayHaveAnotherServersOID` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A binary parameter or `COPY` had the OID that its element type has elsewhere.

**Cause.** The OID had to match. PostgreSQL insists on that only for its own types.

**Fix.** It is not compared for an enum, whose values are labels.

**Cost.** None.
