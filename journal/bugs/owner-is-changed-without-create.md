# A role that could make no database or schema gave one away

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts` (givers.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `ALTER DATABASE … OWNER` worked without `CREATEDB`. `ALTER SCHEMA … OWNER` and `REASSIGN OWNED` worked without `CREATE`
on the database.

**Cause.** They asked only for ownership, and for membership of the new owner.

**Fix.** As in PostgreSQL, the giver must be able to make one.

**Cost.** None.
