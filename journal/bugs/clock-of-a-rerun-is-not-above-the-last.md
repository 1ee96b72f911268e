# `clock_timestamp()` runs back after a rerun whose `now()` came from a gateway that is far ahead

- **Kind:** promise
- **State:** mended
- **Test:** `TestCommitIsAboveAClockFarAheadThatOnlyItsRerunReads` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** It is what is left of [a wider bug](slow-link-leads-time-ahead.md). The test puts a gateway's time 400 ms ahead. That takes a node which started behind a link
that was very slow one way, or has been behind one for minutes.

**Cause.** `clock_timestamp()` is never below `now()`, which is the gateway's reading. A request waits for the adjudicator's clock only if its first attempt has read the clock.
If only a rerun or a call reads it, the commit is stamped at most `maxClockLead` ahead, and so below that reading.

**Fix.** The adjudicator discards such an attempt, and makes it again once its clock is near (`readClock`, `awaitsClock`). A call takes the ordinary way for that.
A `now()` that is over a second ahead is not waited for: the wall clocks have then been set back.

**Cost.** Such a request waits for as long as its gateway is over 80 ms ahead.
