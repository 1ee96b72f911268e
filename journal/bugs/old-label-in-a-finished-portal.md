# A finished portal showed old labels after `RENAME VALUE`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** A client fetched one row of an `UPDATE … RETURNING`, swapped two labels, and fetched the rest. Those had the old labels, where PostgreSQL shows the new.

**Cause.** A statement that writes runs to its end at once, and its portal kept the rows as they were to be sent.

**Fix.** If its columns may have enums, it keeps them [as a held cursor does](labels-of-kept-text.md), and each later fetch translates them.

**Cost.** A transaction with such a portal, and a limit on its rows, is not run again beside an adjudicator.
