# An index with `WHERE t = 'log'::regclass` is refused

- **Kind:** promise
- **State:** open
- **Test:** `TestIndexMayNameARelationInALiteral` in `internal/sql/sqltest`

**How it showed.** It gets 42P17, where PostgreSQL 15 makes it.

**Cause.** Such a literal is kept as a name and looked up when it is reached, so it is not immutable. PostgreSQL keeps the OID.

**Fix.** None has been tried. Left to try: keep the OID in an index's text, as a dependency that dumps and the copies of templates follow.
To take the name for immutable would not be safe, since it can come to mean another table. Meanwhile leave the condition out.

**Cost.** None.
