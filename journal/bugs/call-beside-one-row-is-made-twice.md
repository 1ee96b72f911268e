# A call beside `tidewater.last_transaction()` or `tidewater.outcome` was made twice

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCallBesideAFunctionOfOneRowIsMadeOnce` in `internal/sql/sqltest`
- **Found by:** a tester of the operator's tools

**How it showed.** `SELECT charge(), tidewater.last_transaction()` answered one row, and committed two charges. It was never released.

**Cause.** As in PostgreSQL, a volatile call beside a set is [made once more](small-differences-in-plain-sql.md) to find that the set has ended. These two functions
give one row, but were declared as sets.

**Fix.** They are declared to have one row, and no end is looked for. Every other function of the library that is declared as a set can have several rows.

**Cost.** None.
