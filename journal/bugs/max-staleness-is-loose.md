# A read under max_staleness could be 70 ms older than it allowed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStaleReadIsNoOlderThanItsBound` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Our pages gave the bound 80 ms of slack, and left it undefined while a clock was out of bounds. The contract has neither
limit. With sites 10 ms apart, a read misses a commit that is older than its bound.

**Cause.** A snapshot's date errs on the old side, and was allowed 70 ms to make up for that.

**Fix.** It is allowed none. The simulator now judges every stale read by true time, with no slack, whatever the wall clocks do.

**Cost.** On the default links a bound must be 270 ms, and not 200, for a read never to cross a link. `TestStaleReadsAreLocalWhileAllIsWell`
has that figure now.
