# Under `spread`, with very slow disks everywhere and a site lost, a site refused all commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestSpreadCommitsOnSlowDisksWithoutASite` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with syncs of 0.5 to 0.9 s at every node, and central lost. The seal took 15 s, and the first commit
came 27 s after that.

**Cause.** A node synced its logs one after another, and under `spread` it votes in nine. So each write waited for eight others, and the
frontier and the seal wait for the last log.

**Fix.** Each log has its own lane for writes (`actor.LogWrites`).

**Cost.** With several adjudicators a node may do more and smaller syncs. Nothing changes with one.
