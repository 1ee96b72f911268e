# Timestamps that are ahead lose only 43 s a day

- **Kind:** promise
- **State:** open
- **Test:** `TestTimestampsLoseTenSecondsWithinAMinute` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** After [a start with most clocks ahead](timestamps-stay-ahead.md) by 10 s, they were 9.9 s ahead a minute after the clocks were set right. An hour takes 83 days.

**Cause.** A large error is slewed at 500 ppm. A faster rate was held to stretch `max_staleness`, but a gateway also dates its snapshot by its machine's clocks.

**Fix.** Not built. To try: once all clocks have agreed for some seconds, run at half speed until level. Each other age that is measured in timestamps must bear that. `Detour` assumes the rate, so it needs a new format.

**Cost.** None.
