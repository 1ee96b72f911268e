# A role that lacks the grant was told a `false` that did not bind the name's owner

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFalseOfAnOfficeWithoutItsGrantIsFinal`, `TestRoleInNoSpaceLearnsOnlyWhatHasEnded`, `TestNameOutlastsEveryChangeOfItsSpace` and `TestFalseBindsANameThatWasGivenBeforeTheUpgrade` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A back office that shares no role with a gate is told `false` of a name that is still on its way, and the name then commits. If it shares no grant either, it is also told that after the commit. Two such logins can each commit the name. 0.1.0 does not have this bug.

**Cause.** From format 10 no role may learn or forbid a stranger's name.

**Fix.** The cluster [cannot tell such an office from a stranger](../owners-of-names.md#who-is-a-stranger), so from format 11 [a superuser says who shares names](../owners-of-names.md#spaces-that-are-said).
A `false` binds the caller's whole space, and a caller that is in none gets 42501 in its place.

**Cost.** Every ordinary role that settles names needs one `ALTER ROLE`. Two logins that are in no space, and share no role, can still each commit one text.
