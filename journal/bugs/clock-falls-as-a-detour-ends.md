# After a small correction of good clocks, `clock_timestamp()` ran ahead and then fell

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDetourOutlastsACorrectionOfTheClocksWithinTheirBound` in `internal/base/clock`
- **Found by:** fresh testing of the core

**How it showed.** The timestamps were 0.51 s astray, and all clocks were then corrected by 25 ms. Some seconds later the time ran 5% fast for ten seconds, and fell by 0.5 s between two updates of one row.

**Cause.** A detour foretells when the timestamps begin to hurry, at a lag of 0.5 s, and 1 ms of error is 2 s there. The detour ran out while they still crawled, and a new one began.

**Fix.** The timestamps also hurry when their detour does, as long as the wall clocks bear it out to 250 ms.

**Cost.** They may begin to hurry at a lag of up to 0.75 s.
