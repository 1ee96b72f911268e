# A node that woke from a pause closed the connections that held advisory locks

- **Kind:** promise
- **State:** mended
- **Test:** `TestAdvisoryLockOutlastsAPause` in `test/e2e`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `tidewater check` saw a 57P01 half a second after a pause of 9 s had ended (seeds 1558463249 and 201). Nobody had asked
for the lock.

**Cause.** The timer that warns holders before others may take their locks counted the pause too.

**Fix.** It counts only the time in which the node runs. A node that wakes renews its lease, and learns from that whether it still has it.
Safety never rested on the timer, but on the fence. The check stays as it was.

**Cost.** None.
