# Any role could learn the fate of another's transaction name, or forbid it

- **Kind:** security
- **State:** mended
- **Test:** `TestNameBelongsToTheRoleThatGaveIt` and `TestNameFromBeforeTheUpgradeHoldsForEverybody` in `internal/sql/sqltest`, `TestRoleNeitherLearnsNorForbidsAnothersName` in `internal/sql/session`, and `TestEachRoleHasItsOwnFateOfAName` in `internal/harness/sim`
- **Found by:** an outside review of 8a43593f

**How it showed.** A role with no privilege called `tidewater.outcome` with a name that it had guessed. It learned whether that transaction had committed. If it had not, it never could: its owner got 23505.

**Cause.** Names belonged to no role, and an answer of `false` must stay true, so it took the name.

**Fix.** From format 10 [a name has owners](../owners-of-names.md), and means nothing to other roles.

**Cost.** A few bytes for each name. A role that asks after another's names [needs a grant](colleague-is-told-false-of-a-commit.md).
