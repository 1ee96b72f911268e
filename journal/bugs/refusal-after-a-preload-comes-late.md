# A large commit on a lossy link can be refused only after 15 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestRefusalAfterSlowPiecesComesInTime` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In seed 42074350, a large commit's writes took 9.7 s to go ahead of it, over links that lost 30%. Disks in two sites had stuck
meanwhile, and it got 57P03 after 14.8 s. The limit is 10 s. Nothing was committed.
The test tells that story as a script, since any change of timing gives a seed another. There the answer is 40003, after 19 s.

**Cause.** The time of a preload counts as progress, so the wait that follows has its own deadline.

**Fix.** None has been tried. To count the preload against the deadline would refuse every large commit on a narrow link.

**Later.** Preloads are gone. A commit whose [pieces](../pieces.md) stop is refused within 10 s of the last one that committed, and is not in doubt. While they get on it is a long statement, and may take any time.

**Cost.** None.
