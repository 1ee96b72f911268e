# A parameter that its type cannot read is refused at `Execute`, and not at `Bind`

- **Kind:** promise
- **State:** open
- **Test:** `TestBindRefusesAParameterThatCannotBeRead` in `internal/sql/sqltest`

**How it showed.** The error has PostgreSQL's SQLSTATE, but follows `BindComplete`. A portal that is never run may give none. No statement
runs with such a value.

**Cause.** Parameters are read by the attempt that uses them, within its budgets. After a `Parse` in the same request their types are not
known until that attempt has its snapshot.

**Fix.** None has been tried. To wait for the types at `Bind` would make such a request interactive, and so open to 40001. Left to try: give
`Bind` an op of its own in the program, which the `Execute` that follows absorbs, and hold `BindComplete` back for its answer.

**Cost.** None.
