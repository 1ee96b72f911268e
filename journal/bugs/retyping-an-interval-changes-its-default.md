# Another type for an interval column changed its default

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a comparison of schema changes with PostgreSQL 15, after 8a43593f

**How it showed.** `interval day DEFAULT '30'` was widened to `interval`, and new rows got 30 seconds. So did a column that was generated as that literal.

**Cause.** The bare literal was read again under the new modifier.

**Fix.** `plan.LiteralType` says how a literal is read. Whenever that changes, a default or a generated value first gets a cast to the old type.

**Cost.** None.
