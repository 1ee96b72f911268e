# The adjudicator kept threads at work that mostly spoiled each other's attempts

- **Kind:** promise
- **State:** mended
- **Test:** `TestPostponedCallsAreNoGainOfARound` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** Under [batches on 32 cores](../fair-turns.md#on-32-cores), stretches had 22,000 spoiled attempts a second for 13,000 commits, and the threads never rested.

**Cause.** A job that a thread only postponed counted as done. Such jobs are the heaviest, so stretches seemed many times as fast as one thread.

**Fix.** It counts as neither attempted nor done. The load has not been run on 32 cores since.

**Cost.** None.
