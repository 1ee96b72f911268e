# In a line of nearly a minute, a retry that began with another statement could need a sixth try

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryThatBeginsOtherwiseOutlastsALongLine` and `TestNoWaitDoesNotWaitInLineAfterALoss` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when 86 clients made a line of 58 s for one row, and each began its retries otherwise than its first
try. The last of them lost a fifth try after 54 s, or after 52 s if they did not pause.

**Cause.** No statement may wait over 10 s, so five tries outlast a minute only if each retry waits at both its ends. A second try that
begins otherwise [is not taken for the retry](nowait-finds-free-row-locked.md), and waited only at its end.

**Fix.** Such a try waits in line at its first write of a row that the last one touched, unless it has locked rows or follows a slow try. It
has its snapshot by then, so it passes its turn on at once. If that came, it does not wait again at its end. Longer waits were tried too.
They cannot reach a minute, and leave no margin to the 10 s.

**Cost.** That write takes a round trip, and up to 8.5 s in a line, also if it is a pool's next client that makes it.
