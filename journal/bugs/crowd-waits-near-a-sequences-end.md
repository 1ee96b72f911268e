# Near the end of a range, one of many callers waited 14 to 17 s for `nextval`

- **Kind:** promise
- **State:** mended
- **Test:** `TestOneClaimServesACrowdNearTheEndOfARange` in `internal/sql/sequence`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In a lab, with 48 to 180 clients drawing the last values of a sequence.

**Cause.** A claim took at most a 64th of what was left, and a round trip between sites. Its few values went to whichever waiters woke
first.

**Fix.** A claim takes at least a value for each caller that waits at its node, as far as the range has them.

**Cost.** A field more in a claim's program, in format 7.
