# A few odd statements are refused that PostgreSQL runs, or run that it refuses

- **Kind:** promise
- **State:** open
- **Test:** `TestAggregateInAnExpressionOfAFunction` in `internal/sql/sqltest`

**How it showed.** In the comparison of mutated statements with PostgreSQL 15. In PL/pgSQL `n := count(*)` gets 42803, and an `INTO` inside an expression is ignored. A view cannot have a table's row as a column.
The table after a constraint trigger's `FROM` is not looked up.

**Cause.** Each has its own, which stands above its lines in `mutants.known`. Most of that file is of sequences' values and of [documented differences](../../docs/sql.md).

**Fix.** Each line of that file now has a reason, and a new one fails the comparison until it is given one. These are left.

**Cost.** None.
