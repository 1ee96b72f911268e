# After a start with most clocks ahead, timestamps stay ahead

- **Kind:** promise
- **State:** open
- **Test:** `TestTimestampsReturnToTheTimeAfterAStartWithWrongClocks` in `internal/sim`

**How it showed.** All nodes restart with clocks an hour fast, which are then set right. Commit timestamps remain an hour ahead. Their order
is right.

**Cause.** A cluster that starts has only its clocks to go by, and timestamps cannot go back without breaking the one order.

**Fix.** None has been tried. They cannot return at once. They could run slower than the clocks until those have caught up, but ages and
leases are measured in timestamps too.

**Cost.** None.
