# A one-message transaction that takes turns can get 53000 after 6 to 8 s

- **Kind:** promise
- **State:** open
- **Test:** `TestLineThatSlowsDownRefusesNobodyLate` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, when 150 that only their gateway can run want one row, and three interactive clients that lost it 7 s
ago then come back for 0.9 s each. Nothing of a refused one is committed.

**Cause.** They are [let into the line by an estimate](refusal-53000-comes-late.md) of their wait, with 1.5 s to spare. A retry keeps its
age, and so passes them. Turns that take longer than the attempts before them can use up that time too.

**Fix.** Slow retries and rests [no longer hold up such a line](admitted-line-is-held-up.md). The same rule does not work for quick retries,
which share it. If one waited for those who were let in before it, while a younger one is already ahead of them, the three would wait for
each other. To count it as younger breaks the promise that the oldest goes first. To refuse all that are still in line after 2 s would
refuse over half of those that now commit, and every one behind a slow retry.

**Cost.** None.
