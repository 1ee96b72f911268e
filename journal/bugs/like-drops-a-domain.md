# A table that was made with LIKE took values that its model's domain forbids

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDomainGoesWhereItsColumnIsCopied` in `internal/sql/sqltest`
- **Found by:** a developer, by comparing with PostgreSQL

**How it showed.** Before any release had domains. `CREATE TABLE … (LIKE entry)` took an amount of 0, and so did `entry` itself once that table was its partition.
Also, text of a domain with a collation was ordered by bytes in casts, variables and functions, as were the columns of a function that returns a table's rows.

**Cause.** [A domain is kept beside a column's type](../declared-types.md), and so is a collation. Code that copied or compared only the type lost them.

**Fix.** `LIKE` copies the domain, `ATTACH PARTITION` compares it, and a field of `%ROWTYPE` checks it. Casts, variables, parameters and results take the declared collation.

**Cost.** None.
