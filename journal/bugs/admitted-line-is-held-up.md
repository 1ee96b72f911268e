# One-message transactions that had been let into a line got 53000 after 6 to 8 s, beside a slow retry or many writers

- **Kind:** promise
- **State:** mended
- **Test:** `TestLineBesideASlowRetryRefusesNobodyLate` in `internal/harness/sim`; also `TestLineBesideWritersRefusesNobodyLate`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when 150 that only their gateway can run wanted one row. Between 22 and 35 of them were refused late if
a slow client's retry took the row for 3 s, or two dozen clients kept writing it.

**Cause.** They are [let in by an estimate](refusal-53000-comes-late.md) of their wait, which left out slow retries, and the rests that
their own turns would bring. And behind a slow retry their first attempts waited until it was too late to refuse them at the door.

**Fix.** One that has been let in waits for no rest and no slow retry that was not in its estimate. A slow retry that is due waits for
those, and counts in the estimate of newcomers. A first attempt that has waited for a second behind another writer of its row is bound to
conflict, and is sent back then.

**Cost.** While such a line is served, for up to 5 s, each of the row's other writers waits for a turn. The row then rests for at most 5 s,
so bursts can take half of its time, and not a fifth. A slow retry can wait 5 s longer.
