# Some faults pause commits for longer than the 2 or 3 s that are promised

- **Kind:** promise
- **State:** open
- **Test:** `TestClusterKeepsItsPromises` and `TestAnswersStayRightThroughFaults` in `internal/check`

**How it showed.** In `tidewater check`: for 2.3 s when the adjudicator's disk was emptied with two nodes a site, for up to 10 s under `heavy-loss` with `spread` on a busy machine
(seed 563972008), and when a node came back after a power loss. In [the later runs](../../bench/checks.md), one-message transactions on hot rows still waited up to 3.5 s under `spread`.

**Cause.** There is no single one. Those found were [a cut that moves](cut-that-moves-pauses-too-long.md), [a slow link under `spread`](one-slow-link-pauses-spread.md) and
[a chain of locks](write-waits-behind-chain-of-locks.md). The three cases above have not been shown to be among them.

**Fix.** Those causes have had their fixes, but writers can still wait behind interactive retries. The tests used to ignore a long pause, and now report it as this bug. They still do not fail for it, since a busy machine causes pauses too, so no test
holds real processes to the limits. Left to do: ten trials of each case on a quiet machine.

**Cost.** None.
