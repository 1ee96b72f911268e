# A schema's owner could not drop another role's table in it

- **Kind:** promise
- **State:** mended
- **Test:** `TestOwnerOfASchemaDropsWhatIsInIt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 42501, which PostgreSQL does not give.

**Cause.** `DROP` asked only for the object's owner.

**Fix.** It also admits the schema's owner, who could drop the whole schema already.

**Cost.** None.
