# A node whose monotonic clock had stood still served reads beyond `max_staleness`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMonotonicClockThatStopsDoesNotHideASnapshotsAge` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** In the simulator, at a site that was cut off. A read that allowed 1 s lacked a commit of 2 s before. Linux stops that clock while a machine is suspended. No real machine was tried.

**Cause.** Both measures of a snapshot's age counted the monotonic clock.

**Fix.** The age is the greater of what that clock and the wall clock say.

**Cost.** After a wall clock steps forward, reads are fresh ones for about a round trip. A site that is cut off refuses them sooner by that step.
