# An `INSERT` of several rows computed their defaults before their written values

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of clients, by comparison with PostgreSQL 15

**How it showed.** `INSERT INTO t (prev) VALUES (currval('t_id_seq')), (currval('t_id_seq'))` gave each row its own id. In PostgreSQL it gets the id of the row before.

**Cause.** Each row was evaluated in the order of the table's columns. PostgreSQL does that only for a single row.

**Fix.** If a written value has a volatile call, a user's function or a subquery, each of several rows is evaluated as it is written, and its defaults follow.

**Cost.** Such a row is copied once more. A value that `OVERRIDING USER VALUE` ignores is still not evaluated; among several rows PostgreSQL evaluates it.
