# `TG_ARGV` begins at 1 once it is stored in a table

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestStoredArrayKeepsItsFirstSubscript` in `internal/sql/sqltest`

**How it showed.** `args[1]` of the stored copy is the first argument, and in PostgreSQL the second. No element is lost. The array
also equals one with the same elements that begins at 1.

**Cause.** The formats of rows and keys have no place for an array's bounds.

**Fix.** A value [keeps its bounds in memory](loop-over-trigger-arguments-skips-the-first.md). To refuse to store it would break
audit triggers that work. What is left to try: bounds in the formats of rows and keys, and in comparisons.

**Cost.** None.
