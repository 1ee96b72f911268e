# A call's `start_ts` can follow a commit that saw a later clock

- **Kind:** promise
- **State:** open
- **Test:** `TestClockOfACallIsLaterThanThoseBeforeItsStart` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Six clients at three sites inserted rows with `DEFAULT clock_timestamp()` and keys of their own. Of 164 calls, 78 had a `start_ts` after the commit of a row with a later time.
The calls overlapped, and none saw another's row, so PostgreSQL could give the same rows. Only `start_ts` tells the difference.

**Cause.** A one-message attempt reads its gateway's clock. If nothing that it read has changed, it commits as it is, and its start is just before its commit.

**Fix.** None has been built. The adjudicator could run again each call whose reading is below the last committed one. That would be nearly all of them, and where the time is part of a key,
as in a table of measurements, each rerun needs a read of a store and then has yet another key. To report the reading as the start would make freshness depend on clocks.

**Cost.** None.
