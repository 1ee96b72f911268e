# A cut that moved to another site paused commits for over 3 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestNobodyWaitsForAMemberThatHoldsOff` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Under `cut-moves`, the site that was never cut waited 3.4 s for a commit.

**Cause.** Its members of the council gave those before them time to act. Those had just come back from the first cut, and left the epoch alone for 1.2 s.

**Fix.** Nobody waits for a member that has come back so lately.

**Cost.** None.
