# Under `spread`, with very slow disks everywhere and a site lost, a site can refuse all commits

- **Kind:** hang
- **State:** open
- **Test:** `TestSpreadCommitsOnSlowDisksWithoutASite` in `internal/sim`

**How it showed.** In the simulator, with syncs of 0.5 to 0.9 s at every node, and central lost. The logs moved, but the frontier stayed about 7 s old, so west refused every commit.
With one or two nodes a site, a commit takes 2 s on the same disks.

**Cause.** Probably that a node syncs its logs one after another, and under `spread` it votes in many. The frontier waits for the last.

**Fix.** None was tried. A node could sync all its logs at once. Until then, use `auto` where disks may be that slow.

**Cost.** None.
