# A standby and its successor traded places several times a second

- **Kind:** promise
- **State:** mended
- **Test:** `TestStandbyAndItsSuccessorDoNotTradePlaces` in `internal/harness/sim`
- **Found by:** a run on nine machines whose hosts took 10-50% of their processors by turns

**How it showed.** Nine revisions in 1.3 s said "central-1 is well again" and "central-1 is slower than its neighbours" in turn.

**Cause.** Each node keeps its own account of who is slow, and the standby leads the council. A spell of starvation that was just long enough
made the standby find itself slow, and give up its place. Its successor had not found it so, and gave the place back.

**Fix.** A standby that has lost its place takes none from a fit node for 5 s, whatever the new leader thinks of its health or its rows.

**Cost.** None where the two agree, since a node that ailed had to be well for 5 s already. If they disagree for good, the place still changes twice in each 5 s.
