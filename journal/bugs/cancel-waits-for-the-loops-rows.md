# A cancel waited for the rows that the clients' loop had sent for

- **Kind:** promise
- **State:** mended
- **Test:** `TestReadOfALoopEndsInTime` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** With two of a site's stores paused, a prepared read that was cancelled after 100 ms ended after 312. In its session it ended after 102.

**Cause.** A session stops waiting for the stores by itself. A trip of the loop has no goroutine, and ended only with its rows, or after 400 ms.

**Fix.** Such a trip has its statement's context, which ends it as its deadline does.

**Cost.** Both are looked at every 50 ms, so a cancel or a timeout can still be about that late while a store is silent.

The loop's attempts have [since been deleted](../every-call.md), and so have [reads as calls](../answers.md). The test is now of a read in its session.
