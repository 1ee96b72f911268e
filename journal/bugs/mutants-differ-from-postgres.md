# A few odd statements were refused that PostgreSQL runs, or run that it refuses

- **Kind:** promise
- **State:** mended
- **Test:** `TestAggregateInAnExpressionOfAFunction` in `internal/sql/sqltest`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** In PL/pgSQL `n := count(*)` got 42803, a text could not be assigned to a row variable, `label.row` was unknown, and an
`INTO` inside an expression was ignored. The table after a constraint trigger's `FROM` was not looked up. `ALTER TABLE` refused a new
column's constraint that names a later column, `public.t.c` in `USING`, and a `USING` that names a generated column which the statement
drops.

**Cause.** Each had its own.

**Fix.** All are mended, and `oddforms.txt` has them. What is left in `mutants.known` is of sequences' values, of [documented
differences](../../docs/use/sql.md), and of rows, which are documented not to be columns. Each line has a reason, and a new one fails the
comparison until it is given one.

**Cost.** None.
