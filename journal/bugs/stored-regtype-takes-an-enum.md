# In a view or a default, `'integer'::regtype` meant a user's enum of that name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** After `CREATE TYPE "integer" AS ENUM ('x')`, a new view of `'integer'::regtype::oid` gave the enum's OID, and the same query alone gave 23.

**Cause.** The literal is given its schema when it is stored. That took a keyword for a plain name, as [the upgrade](upgrade-takes-an-enum-for-integer.md) had.

**Fix.** A word that the grammar reads as a built-in type names no enum.

**Cost.** None.
