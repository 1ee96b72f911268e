# One role's long stored texts kept other roles' defaults and checks from being parsed

- **Kind:** security
- **State:** mended
- **Test:** `TestShortTextPassesLongOnesOfTheSameTurn` in `internal/sql/parse/child`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. Defaults, checks, views and the strings in a function's body are parsed in the node's own turn,
whoever wrote them. So [a role's share](parser-queue-stalls-node.md) did not hold for those, and another role's INSERT could wait behind
them for 53000.

**Cause.** Within one turn, texts were served as they came.

**Fix.** Short texts go first. A text can keep the parser for long only if it is long.

**Cost.** While the parser is saturated, a long stored text may wait 8 s and get 53000.
