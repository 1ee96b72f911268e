# Any role can learn the fate of another's transaction name, or forbid it

- **Kind:** security
- **State:** open
- **Test:** `TestRoleNeitherLearnsNorForbidsAnothersName` in `internal/sql/session`
- **Found by:** an outside review of 8a43593f

**How it showed.** A role with no privilege calls `tidewater.outcome` with a name that it has guessed. It learns whether that transaction committed. If it has not, it never can:
its owner gets 23505.

**Cause.** Names belong to no role, and an answer of `false` must stay true, so it takes the name.

**Fix.** None yet. Names would have to be kept for each role, which changes what is stored, and stops one role from settling another's lost answers.
Make names that [cannot be guessed](../../docs/roles.md).
