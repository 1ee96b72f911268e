# A node whose clock is beyond the bound goes on committing if the others cannot show that

- **Kind:** promise
- **State:** limit
- **Test:** `TestClockJustBeyondItsBoundIsFenced` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** A clock is 110 ms ahead and the others 40, and its node commits. So do nodes whose clocks are all wrong alike. The order stays right.

**Cause.** Nodes know only how their clocks differ.

**Fix.** None is possible. Those clocks differ just as ones at +35 and -35 ms do, which are healthy and must commit. That hides an error of up to 120 ms, and measuring takes 10 more.

**Second reading.** It stands, without a source of true time. It does not cover [a site that is away](no-clock-is-fenced-while-a-site-is-away.md).

**Cost.** None.
