# A planted type, table or function showed a row's value, by an `EXECUTE` that did not compile

- **Kind:** security
- **State:** mended
- **Test:** `TestExecuteThatDoesNotCompileShowsNoValueByWhatWasPlanted` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** A table's function ran `EXECUTE format('SELECT lower(%L::text)', x)`. A role without `SELECT` put an enum named `text` in its
search path, and had the function run as the table's owner. The error showed the value.

**Cause.** What a statement uses was vetted as it ran, but a literal is read as it is compiled.

**Fix.** If such a statement does not compile, each type, relation and function that it has found by the search path is vetted before its error is raised.

**Cost.** That error becomes 42501 if the search path has a third role's function of a name that the statement calls, even if another was meant.
