# After RENAME VALUE, a cursor and a function's result gave the old label

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMendedCornersAnswerAsInPostgreSQL` and `TestCursorShowsNoOldLabel` in `internal/sql/sqltest`
- **Found by:** testers of clients and of fixes

**How it showed.** A transaction declared a cursor and swapped two labels of an enum. `FETCH` then gave the old label, which by then meant another
value. So did a function that renamed after its `RETURN NEXT`, or after it had set an `OUT` parameter.

**Cause.** Each value holds its label. A cursor reads its tables as they were, and only a function's variables were given new labels, as they were read.

**Fix.** A function that has changed the schema gives its results the present labels as it returns. A cursor or a portal gets 55006 if a label
has been renamed since it began, and a definition that it uses has changed. A cursor `WITH HOLD` [still differs](small-differences-from-postgres.md).

**Cost.** PostgreSQL lets such a cursor go on. It is refused here even if it does not read the enum's column.
