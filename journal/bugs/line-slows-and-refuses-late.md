# A one-message transaction that takes turns can get 53000 after 6 to 8 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestLineThatSlowsDownRefusesNobodyLate` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when 150 that only their gateway can run want one row, and three interactive clients that lost it 7 s
ago then come back for 0.9 s each. Nothing of a refused one is committed.

**Cause.** They are [let into the line by an estimate](refusal-53000-comes-late.md) of their wait, with 1.5 s to spare. A retry keeps its
age, and so passes them. Turns that take longer than the attempts before them can use up that time too.

**Fix.** One that has been let into the line is no longer refused. It waits as for a lock: for all of its request's 10 s, where it gave up after 6.5. If the line has become twice as slow
as was estimated, it gets 55P03 then.

**Cost.** It may wait 3.5 s longer before it fails.
