# After an upgrade, a table with no regular expression refused every write, and an index with one was still trusted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestUpgradeRebuildsJustTheIndexesThatAreWrong` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A unique index on `substring(code FROM 1 FOR 6) || coalesce(branch, '')` was [set aside](index-keeps-old-regexp.md), so inserts got 55000
and `pg_dump` left it out. One on `substring(coalesce(lower(s), branch) FROM '\w+')`, or on a function that passes its argument to `substring`, kept its old entries.

**Cause.** The search did not find where a call of `substring` ends, wanted a literal as its pattern, and took `||`, `*` and `~~` for parts of regular expressions.

**Fix.** The call's arguments are counted by their tokens, and patterns are looked for only in literals.

**Cost.** None. The search has since given way to [an audit of the rows](../audits.md).
