# `now()` stayed a day ahead after the clocks were set right

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestTimeFollowsClocksThatAreSetRight` in `internal/harness/sim`
- **Found by:** an outside review of 099e3b7

**How it showed.** All nodes started once with clocks a day fast. From then on `now()`, `current_date` and every default that used them were a day ahead.

**Cause.** They were read from the clock of the timestamps, which [cannot go back](timestamps-stay-ahead.md).

**Fix.** While that clock is over half a second from what most wall clocks say, SQL is told the latter.

**Cost.** `now()` can jump, as in PostgreSQL, if most clocks do.
