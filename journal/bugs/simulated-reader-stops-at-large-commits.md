# About one simulator seed in 200 said that the change feed had left out commits

- **Kind:** test
- **State:** mended
- **Test:** `TestFeedIsFollowedPastLargeCommits` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In seeds with two large commits. The feed was right.

**Cause.** One call of `Changes` stops after 4 MiB, and SQL then calls it again. The simulator's client did not, which had not mattered
while all its commits were small.

**Fix.** It reads on after a call of that size, and after no other. The check is unchanged.

**Cost.** None.
