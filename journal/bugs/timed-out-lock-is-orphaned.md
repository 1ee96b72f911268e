# An advisory lock was held by nobody, and never freed

- **Kind:** hang
- **State:** mended
- **Test:** `TestWaiterThatGivesUpLeavesTheQueue` in `internal/sql/advisory`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A function caught the timeout of its wait for a lock, and tried once more without waiting. When the holder unlocked, the
lock went to that connection, which knew nothing of it.

**Cause.** A wait that failed left its claim in the lock's queue until the request ended. The refused try then forgot the claim, as if it
had made it.

**Fix.** No claim outlasts the call that asked for it: one that is not granted is released at once, and the next call waits for that
release.

**Cost.** None.
