# The tests on real processes excused wrong errors, and a commit under a wrong clock

- **Kind:** test
- **State:** mended
- **Test:** `TestSlownessExcusesNoWrongError` in `internal/harness/check`
- **Found by:** a review of the tests

**How it showed.** By reading. Under faults `go test` would have passed an internal error, a 40001 for one message, or a commit at a node that should have been fenced.

**Cause.** Eight whole promises were excused, since a busy machine can break a part of each. The test on quiet cores excused seven of them too.

**Fix.** The judge marks each case that slowness can cause (`brokeBySlowness`), and no test excuses any other. `TestPausesKeepTheirLimits` now excuses nothing but the pauses under `spread`, which are an open bug.

**Cost.** None.
