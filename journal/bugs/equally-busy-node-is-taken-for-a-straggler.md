# A node lost its roles for being slow, although its neighbours were nearly as slow

- **Kind:** promise
- **State:** mended
- **Test:** `TestStragglerNeedsCalmNeighbours` in `internal/control`
- **Found by:** a developer, with the simulator

**How it showed.** Seed 2670 ended an epoch with no fault, before any release had the rule for stragglers.

**Cause.** One threshold said both who stalls and who is calm. All machines were just at it, and one crossed it five times in a second by chance.

**Fix.** A calm neighbour must stay [well under the threshold](../noticing.md).
