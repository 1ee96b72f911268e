# At peak, a rolling upgrade moves the adjudicator to a node that lacks its rows

- **Kind:** promise
- **State:** open
- **Test:** `TestRollingRestartLeavesTheAdjudicatorItsRows` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** An upgrade at peak moved the adjudicator twice in 41 s, and requests waited for seconds or failed. In the script, home restarts node by node, as the runbook has it, while no table can be filled.
After the third restart the adjudicator fetches a row for every call.
The second restart shows it even if scans are answered, and a minute without load precedes each restart: the third node then fetches 4 rows for 5 calls. Why that heir stays cold was not traced, so to wait may not be enough.

**Cause.** An heir needs minutes to fill its table. A roll goes on once the restarted node serves, and a draining adjudicator hands over at once.

**Fix.** None has been tried. The runbook's loop could wait for the heirs' rows, as `site drain` does.

**Cost.** None.
