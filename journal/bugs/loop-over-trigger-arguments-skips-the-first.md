# A loop over `TG_ARGV` skipped its first element

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `array_lower` said 1. A copy of the array, in a variable or an argument, began at 1 altogether.

**Cause.** Only the expression that named the variable knew that it began at 0.

**Fix.** The value itself knows. It keeps that through variables, calls, casts and concatenation, and shows it as `[0:1]={a,b}`.

**Cost.** The text of `TG_ARGV` now has its bounds, as in PostgreSQL. No stored format changes: an array that is stored in a table
begins at 1, which docs/use/sql.md lists.
