# Access lists had their grantees by name

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of clients

**How it showed.** `relacl` and its kin, and so the `GRANT`s of a dump, came in another order than in PostgreSQL, which lists grantees as they were granted. The privileges were the same.

**Cause.** The catalog kept no order.

**Fix.** From format 10 each grant has its place. Default privileges go by the age of their roles, as in PostgreSQL.

**Cost.** A few bytes for each grant. Older grants stay in the order of their names, and the owner comes first even where default privileges would put it later.
