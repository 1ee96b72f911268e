# After an upgrade, a generated column keeps what the old regular expressions gave

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestGeneratedColumnOfAnEarlierRegexpIsComputedAgain` in `internal/sql/sqltest`

**How it showed.** `substring(s FROM '\w+')` of `zoé` stays `zo`, while a new row gets `zoé`.

**Cause.** The value is stored, and an upgrade rewrites no rows.

**Fix.** Indexes [are set aside](index-keeps-old-regexp.md), but a column cannot be. To compute it at each read would make it
disagree with its keys, indexes and children. What is left to try: rewrite such tables at the upgrade, which needs an answer for
the constraints that the new values break.

**Cost.** None.

**Repair.** `SELECT table_name, column_name, generation_expression FROM information_schema.columns WHERE generation_expression ~*
'regexp|substring|similar|~'` lists the columns, except those whose pattern is in a function. Run `UPDATE t SET c = DEFAULT` for
each.
