# If a line of over 53 s forms all at once, a retry that begins otherwise can need a sixth try

- **Kind:** promise
- **State:** mended
- **Test:** `TestYoungestRetryThatBeginsOtherwiseWinsInFiveTries` in `internal/harness/sim`
- **Found by:** a review of a test that had failed once

**How it showed.** `TestRetryThatBeginsOtherwiseOutlastsALongLine` passes by its luck. With 32 seeds for its world, a fifth try was lost after about 53.7 s in 8, and at 099e3b7 in 10.
The test above makes that likelier: 6 of 12 seeds. In two of those, the whole line took under a minute.

**Cause.** A second try that begins otherwise [waits at its first write](changed-retry-needs-a-sixth-try.md), and passes its turn on. If all clients lose together, one of the
youngest can get there first, and then has its turn with no wait. It stands last in the line that forms, with three tries of 17.5 s left.

**Fix.** Such a second try waits at its end as well. A fifth try that has missed its turn waits once more at its first write, and moves its snapshot.

**Cost.** That write may wait 8.5 s.
