# 55P03 came just under 10 s on a node whose clock runs fast

- **Kind:** promise
- **State:** mended
- **Test:** `TestFastClockDoesNotShortenALockWait` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** Seed 9102872 at 0e188878 got 55P03 after 9.9992 s, where 10 are promised.

**Cause.** The node waited exactly 10 s by its monotonic clock, which gained 84 parts in a million. The gateway looks at deadlines only every 20 ms, which mostly hid that.

**Fix.** It waits 10 ms longer. A `lock_timeout` already had 300 ms added.
