# A call's `start_ts` could follow a commit that saw a later clock

- **Kind:** promise
- **State:** mended
- **Test:** `TestClockOfACallIsLaterThanThoseBeforeItsStart` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Six clients at three sites inserted rows with `DEFAULT clock_timestamp()` and keys of their own. Of 164 calls, 78 had a `start_ts` after the commit of a row with a later time.
The calls overlapped, and none saw another's row, so PostgreSQL could give the same rows. Only `start_ts` tells the difference.

**Cause.** A one-message attempt reads its gateway's clock. If nothing that it read has changed, it commits as it is, and its start is just before its commit.

**Fix.** A reading is above all those of its snapshot, so an attempt either starts at its snapshot or shows that nobody has read the clock since.
One on a fresh snapshot starts there. Any other is aborted if its adjudicator has seen a later reading, or cannot tell: in a new epoch, or as one of several.
It is run again there, or else at its gateway on a fresh snapshot, so it loses at most once. A rerun starts just before its first reading.

To report the reading as the start would have cost nothing, but would make freshness depend on clocks.

**Cost.** Where many calls read the clock, nearly each is run twice. One that only its gateway can run, or that has the time in a key, takes two more round trips: 280 ms in all from the simulator's far site. `now()` costs nothing.
