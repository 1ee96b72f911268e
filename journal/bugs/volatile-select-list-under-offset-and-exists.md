# A volatile function in a select list was skipped under `OFFSET`, and called inside `EXISTS`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `moments.txt`: `SELECT nextval('s') FROM t OFFSET 2` began with 1 and not 3, and `EXISTS (SELECT f() FROM t)` had
`f`'s effects.

**Cause.** A select list was always evaluated last, and always.

**Fix.** Its volatile entries are evaluated before `OFFSET`. `EXISTS` drops the list where PostgreSQL does.

**Cost.** Such a function runs for each row that `OFFSET` skips.
