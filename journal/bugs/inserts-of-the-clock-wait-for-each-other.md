# Under `spread`, insertions that stored `clock_timestamp()` waited for each other

- **Kind:** promise
- **State:** mended
- **Test:** `TestInsertsThatStoreTheClockDoNotWaitForEachOther` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** 75 clients inserted rows with a serial key and the time, for 4 s. They had made 679 commits, with a median of 0.4 s. Now they made 57, with a median of 6.6 s, and 26 got 53000. 0.1.0 does not have this bug.

**Cause.** One of several adjudicators [runs each such attempt again](start-of-a-call-can-follow-its-clock.md). A rerun draws other keys, which it must ask their owners for, and takes its ids from the counter itself.

**Fix.** An attempt that has read the clock, and inserts or has drawn ids, is made again at its gateway on a fresh snapshot. The same clients then made 492 commits, with a median of 0.5 s and no error.

**Cost.** Under `spread`, a round trip more for such a transaction.
