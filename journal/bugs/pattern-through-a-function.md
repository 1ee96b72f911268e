# After an upgrade, an index that passed a column to a function as a pattern was still trusted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestPatternThatGoesThroughAFunctionIsNotTrusted` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It kept the entries of the earlier release's regular expressions, and so did a generated column. So did one whose pattern
came from a JSON column.

**Cause.** Only an expression's own text was searched for a pattern that comes from a row, and only for columns of text.

**Fix.** Whatever reaches a function whose pattern is not a plain literal is [set aside](index-keeps-old-regexp.md). Any
column but a number counts. Since then, [no function is trusted](upgrade-trusts-a-changed-expression.md).

**Cost.** More sound indexes are set aside until they are created again. If one is unique, the writes that need it get 55000 meanwhile.
