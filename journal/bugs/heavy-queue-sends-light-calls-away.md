# A queue of heavy transactions sent all light calls back to the gateways

- **Kind:** promise
- **State:** mended
- **Test:** `TestBacklogLeavesTheValveAsItIs` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** Beside 900 connections of calls that took 2 ms each, `tidewater_room_for_calls` fell to 0 within 4 s, and a neighbour's p99 rose to 163 ms, twice its usual wait.

**Cause.** Postponed work fills whatever time is left. The adjudicator took that for a full thread with endless turns.

**Fix.** Light calls have a room of their own, which is reckoned [without postponed work](../fair-turns.md).

**Cost.** None.

The rooms have [since been deleted](../every-call.md), and no queue sends any call back.
