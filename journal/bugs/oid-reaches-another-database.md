# A role read the name and the labels of an enum in a database that it could not connect to

- **Kind:** security
- **State:** mended
- **Test:** `TestOIDReachesNoObjectOfAnotherDatabaseOrConnection` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It declared a parameter with the enum's OID and called `enum_range`, or called `format_type`. A sibling: `nextval` of an
OID drew from another connection's temporary sequence, if the role had the privilege.

**Cause.** All databases share one catalog, and these looked an OID up in the whole of it.

**Fix.** An enum of another database does not exist. Another connection's temporary sequence is refused with 0A000.

**Cost.** None.
