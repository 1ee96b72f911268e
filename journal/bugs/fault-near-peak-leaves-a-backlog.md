# Near peak, a fault keeps clients waiting for longer than is promised

- **Kind:** promise
- **State:** open
- **Test:** `TestFaultNearPeakKeepsThePromisedPause` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** With home cut off at peak, the other sites fell behind by 3 to 6 s, and a request waited for 15.7 s. In the script, a slow adjudicator holds 250 fares a second on 29 cards, each within 0.2 s.
It is killed, and its successor is just as fast. A fare then takes 9.2 s.

**Cause.** Not traced. The backlog of the pause does not drain in the script, although the same load was held before it.

**Fix.** None has been tried.

**Cost.** None.
