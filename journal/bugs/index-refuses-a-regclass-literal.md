# An index with `WHERE t = 'log'::regclass` was refused

- **Kind:** promise
- **State:** mended
- **Test:** `TestIndexMayNameARelationInALiteral` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 42P17, where PostgreSQL 15 makes it.

**Cause.** Such a literal was kept as a name and looked up when it was reached, so it was not immutable. PostgreSQL keeps the OID.
To take the name for immutable would not be safe, since it can come to mean another table.

**Fix.** `CREATE INDEX` looks the literal up once, and keeps the OID in a tag, as a stored call does. The name follows its object, for
dumps, and the index depends on that. The copy of a template gets its own OIDs, and computes the entries again. `ON CONFLICT` finds such an
index. `testdata/indexedaliases.txt` has PostgreSQL's answers through renamings and drops.

**Cost.** Such an index enforces uniqueness, but no query uses it, since a query's own literal is still looked up as it runs. A literal
whose name would not follow its object still gets 42P17: that of an index, a user's schema or a table's row type.
