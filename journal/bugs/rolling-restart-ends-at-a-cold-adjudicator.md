# At peak, a rolling upgrade moves the adjudicator to a node that lacks its rows

- **Kind:** promise
- **State:** mended
- **Test:** `TestRollingRestartLeavesTheAdjudicatorItsRows` and `TestRollMovesTheAdjudicatorOnceToANodeThatHasItsRows` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** An upgrade at peak moved the adjudicator twice in 41 s, and requests waited for seconds or failed. In the script, home restarts node by node, as the runbook has it, while no table can be filled.
After the third restart the adjudicator fetches a row for every call.
The second restart no longer shows it, since [every voter at home keeps the rows](../second-loss.md). A restarted node loads them only while there is a load that shows which are in use.

**Cause.** An heir needs minutes to fill its table. A roll goes on once the restarted node serves, and a draining adjudicator hands over at once.

**Fix.** The runbook's loops take the adjudicator last, and under a heavy load the cluster is not healthy while a standby that has lately started is far short of the adjudicator's rows.
For a roll that waits for neither, a draining adjudicator whose successor at home would be cold hands over to the heir elsewhere, if that has the rows.

**Cost.** A roll under a heavy load takes minutes longer. One that does not wait leaves the adjudicator at the second best site until home is warm.
