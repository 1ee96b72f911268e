# In a line of nearly a minute, a retry that begins with another statement can need a sixth try

- **Kind:** promise
- **State:** open
- **Test:** `TestRetryThatBeginsOtherwiseOutlastsALongLine` in `internal/sim`

**How it showed.** In the simulator, when 86 clients made a line of 58 s for one row, and each began its retries otherwise than its first try.
The last of them lost a fifth try after 57 s. With 80 clients, or with retries that begin alike, all won within five.

**Cause.** No statement may wait over 10 s, so five tries outlast a minute only if each retry waits at both its ends. A second try that
begins otherwise [is not taken for the retry](nowait-finds-free-row-locked.md), and waits only at its end.

**Fix.** None yet. It also shows if [a turn that is kept](kept-turn-stops-writers.md) stops writers. To take every transaction for the retry
would have a pool's next client wait for, and reserve, rows that it never wanted. Left to try: a second try that has come to the same
rows could wait in line at its later statements too.

**Cost.** None.
