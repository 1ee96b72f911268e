# After an upgrade, an index whose function matched a pattern in an `EXECUTE` was still trusted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestPatternThatAFunctionHidesIsNotTrusted` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It kept the entries of the earlier release's regular expressions. So did one whose pattern was joined to a literal with a
cast of several words, or to a number.

**Cause.** [The search of a function's body](pattern-through-a-function.md) took a command for a string, and looked for `||` only just after
the first literal.

**Fix.** Any function with an `EXECUTE` is distrusted, and so is a pattern with `||` anywhere in it. Since then, [no function is trusted](upgrade-trusts-a-changed-expression.md).

**Cost.** More sound indexes are set aside at an upgrade from 0f3ed47.

**Repair.** A cluster that has already been upgraded is not judged again. Create such an index anew, and set such a generated column to
`DEFAULT`.
