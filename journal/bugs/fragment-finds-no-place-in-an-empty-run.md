# Whole entries after a gap were never used, if an empty run began where they do

- **Kind:** hang
- **State:** mended
- **Test:** `TestMendingGetsEveryEntryBack` in `internal/storage/commitlog`
- **Found by:** an outside review of 099e3b7

**How it showed.** In a unit test. A gap in a damaged log had been filled, and the head was an empty run at its end. The entries after the gap
were never appended. If no other node has them, the cluster waits for good.

**Cause.** As in [the bug before it](fragment-is-not-placed-after-two-runs.md). A fragment's index was worked out anew for each run, and each way in which runs can meet needed a rule.

**Fix.** The index belongs to the fragment. Its gap shrinks by each entry that comes back, in whichever run, and at 0 any run that touches the fragment can take it.
A seeded test damages a log, and gives the lost entries back in any order, between restarts and skips.

**Cost.** None.
