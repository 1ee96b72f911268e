# One node with a shorter name_age let a name commit twice

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLongestNameAgeHoldsWhileItsNodeIsAway` and `TestNameAgeIsChangedNodeByNode` in `internal/harness/sim`
- **Found by:** an outside review of 099e3b7

**How it showed.** While `name_age` was changed node by node, `outcome` turned from true to false at every site, and two names made three payments. Status said healthy.

**Cause.** Each store forgot names by its own node's file.

**Fix.** Nodes [agree on the safest value](../cluster-settings.md) of each setting that bears on a promise.
