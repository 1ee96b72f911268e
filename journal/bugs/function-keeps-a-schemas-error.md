# A function went on failing for a schema that had been made, or granted to its owner

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFunctionFindsASchemaOnceItMay` in `internal/sql/sqltest`
- **Found by:** a developer who read the code

**How it showed.** Its body called `hidden.one()` before the schema existed, or before the owner of the `SECURITY DEFINER` function had
`USAGE`. Afterwards the same query still got the error, or the result of the function's exception handler.

**Cause.** The error was raised before the name had been noted among the definitions that the plan relies on, so the plan was kept.

**Fix.** The name is noted first.

**Cost.** None.
