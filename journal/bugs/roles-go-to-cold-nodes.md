# The adjudicator's role went to nodes without rows

- **Kind:** promise
- **State:** mended
- **Test:** `TestStandbyThatWasAwayKeepsItsRowsAndGetsItsPlaceBack`, `TestAdjudicatorGoesHomeOnceThatIsWarm` and `TestBusyAdjudicatorIsNotTakenForSilent` in `internal/harness/sim`
- **Found by:** a run on separate machines

**How it showed.** With 60 million cards, a load was not held after a fail-over, or was lost again on going home.

**Cause.** Placement knew nothing of the tables of rows, and a successor that was busy with its backlog was taken for silent.

**Fix.** [Roles go where the rows are](../warm-heirs.md), and a loaded adjudicator is given longer.

**Cost.** Under a heavy load, silence is noticed up to 30 ms later, or 90 just after a hand-off. The adjudicator can stay away from the best site for ten minutes.
