# A standby with few rows did not get its place back

- **Kind:** promise
- **State:** mended
- **Test:** `TestStandbyWithFewRowsGetsItsPlaceBack` in `internal/harness/sim`
- **Found by:** tests of the promises on real processes

**How it showed.** A standby that was paused for 4 s was not the standby again 30 s later. [The manual](../../docs/operate/failures.md) says after 5 s of health.

**Cause.** The place went back only to a node that had clearly more rows in memory.

**Fix.** The council remembers for 70 s which standby has lost its place. That one gets it back once it is settled, unless its successor has clearly more rows.

**Cost.** One more revision, and none of the pause of a hand-off.
