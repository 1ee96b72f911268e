# A caller's temporary enum took over a cast in a `SECURITY DEFINER` function

- **Kind:** security
- **State:** mended
- **Test:** `TestTemporaryEnumTakesOverNoCall` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** A function with `SET search_path = public` compared `clearance(a) <= clearance(b)`. Its caller made a temporary enum of that name, with the labels in another order, and was given a secret row.

**Cause.** A call looked for a function by one path, which leaves out the temporary schema, and for an enum by that of types, which begins with it.

**Fix.** Whatever is written as a call has one path, `pathOfCalls`. The other look-ups that came with such casts, of variadic functions and of the new built-in ones, already went by it.

**Cost.** A temporary enum must be called as `pg_temp.stage('new')`, as in PostgreSQL.
