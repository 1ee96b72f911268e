# At peak, a rolling upgrade moves the adjudicator to a node that lacks its rows

- **Kind:** promise
- **State:** open
- **Test:** `TestRollingRestartLeavesTheAdjudicatorItsRows` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** An upgrade at peak moved the adjudicator twice in 41 s, and requests waited for seconds or failed. In the script, home restarts node by node, as the runbook has it, while no table can be filled.
After the third restart the adjudicator fetches a row for every call.
The second restart no longer shows it, since [every voter at home keeps the rows](../second-loss.md). A restarted node loads them only while there is a load that shows which are in use.

**Cause.** An heir needs minutes to fill its table. A roll goes on once the restarted node serves, and a draining adjudicator hands over at once.

**Fix.** None has been tried. The runbook's loop could wait for the heirs' rows, as `site drain` does.

**Cost.** None.
