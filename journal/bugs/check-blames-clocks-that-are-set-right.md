# The check blamed `clock_timestamp()` for following clocks that were set right

- **Kind:** test
- **State:** mended
- **Test:** `TestLiveness` in `internal/harness/check/judge`
- **Found by:** `tidewater check`

**How it showed.** Seed 1406334644 broke *sequences and time are ordered* twice, 0.9 and 1.1 s after a `clock-boot` was lifted. All nodes had started 5.8 s ahead.

**Cause.** When all clocks were set right, the time of day went back with them, as the contract says it must. So the next entry of each of the ledger's two wallets was earlier than the last.
The order is promised only while clocks are within their bound, and the check did not ask whether they were.

It looks like [the loss of order while timestamps are astray](clock-loses-its-order-while-timestamps-are-astray.md), but that can strike at any time afterwards, and is by milliseconds.
Nor has [the new steering](slow-link-leads-time-ahead.md) a part in it: a build from before that gives the same two falls for the same step.

**Fix.** Each fall is recorded, with the span in which both entries read the clock. The judge excuses it only if all clocks were wrong at some time in that span.
A step or a drift that leaves every clock within its bound excuses nothing.

**Cost.** The order of the time is not checked while all clocks are wrong.
