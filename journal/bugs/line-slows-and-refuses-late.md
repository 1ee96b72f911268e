# A one-message transaction that takes turns can get 53000 after 6 to 8 s

- **Kind:** promise
- **State:** open
- **Test:** `TestLineThatSlowsDownRefusesNobodyLate` in `internal/sim`

**How it showed.** In the simulator, when 150 that only their gateway can run want one row, and a slow client's retry then has it for 3 s.
Nothing of a refused one is committed.

**Cause.** They are [let into the line by an estimate](refusal-53000-comes-late.md) of their wait. A slow retry stands in a line of its own,
and is not in that.

**Fix.** None yet. Once such a request has waited 2 s, it must either commit or be refused late. To refuse all that are still in line after
2 s would refuse over half of those that now commit. Left to try: to keep slow retries back until those who were let in have been served.

**Cost.** None.
