# A recursive query rounded its rows to the precision of its first term

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRecursiveQueryRoundsNoRow` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** With `SELECT 1::numeric(3, 0) UNION ALL SELECT n + 0.6 FROM r`, the second row was 2. PostgreSQL 15 refuses the query with 42804.

**Cause.** The recursive term was converted to the first term's types, with their modifiers.

**Fix.** A value that the modifier would change gets 42804. A query whose values all fit as they are still runs, though PostgreSQL refuses it.
To go by the types alone would refuse a sound query wherever an expression here loses a modifier that it keeps there.

**Cost.** Such a column is converted three times for each row.

**Repair.** What such a query has stored was rounded. Cast its first term to the type without a modifier, and compute it again.
