# A PL/pgSQL function that returns a set gave a row too many, or too few

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** `RETURNS SETOF void` gave a row with no `RETURN NEXT`. `RETURN NEXT t FROM t` over two rows left the first in the result if 21000 was caught,
and over no rows it added nothing, where PostgreSQL adds NULL.

**Cause.** Every function of `void` gave a value at its end. And `RETURN NEXT` of a row gave it while its query was still running.

**Fix.** A set gets no value at the end. `RETURN NEXT` runs its query to the end, and then gives the one row, or NULL.

**Cost.** None.
