# Renaming an enum's label rebuilt another role's index with wrong entries, if its function caught the refusal

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFunctionCannotCatchTheRefusalOfAStrangersRewrite` and `TestFunctionOfAStaleColumnCannotCatchARefusal` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** One role owned an enum and a helper. Another's table had a column of the enum, and a unique index on a function that called
the helper under `EXCEPTION WHEN OTHERS`. `RENAME VALUE` succeeded. Then a lookup missed its row, and a duplicate was let in.

**Cause.** A rewrite that a stranger causes may use nothing of the stranger's. That was refused with an ordinary error inside the function,
whose handler gave NULL. So it was for a stale generated column, which a reader then saw as NULL.

**Fix.** While a table's code is vetted, no handler within it catches 42501 or 0A000. The statement fails, as the documents say.

**Cost.** Such code cannot catch those errors for reasons of its own either, while it runs for a stranger.

**Repair.** If a label has been renamed by a role that does not own the table, create that table's indexes of such functions again.
