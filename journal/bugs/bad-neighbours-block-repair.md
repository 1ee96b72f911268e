# Bad rows next to each other in different sites kept every store from being repaired

- **Kind:** hang
- **State:** mended
- **Test:** `TestBadNeighboursUnderLargeCommitsLoseNoRow` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** In seed 44007033 all three stores were still damaged 30 s after the faults had ended, although every row was sound in two sites.
Each asked the others for the same row, again and again, and was refused. The row was bad in one site, the next row in the second, and the one after that in the third.

**Cause.** A damaged store keeps the pieces of large commits, and lays them over its rows. Where a piece and a row had the same key, the walk passed the older at once,
so it stood one row further for each such commit. If that row was bad, the walk had its error already, and the copy dropped the sound row that it had just been given.

**Fix.** The older of the two is passed together with the newer. A walk reads nothing beyond its present key that it does not need to find that key.

**Cost.** None.
