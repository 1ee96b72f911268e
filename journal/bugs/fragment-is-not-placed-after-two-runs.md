# A damaged log's last good entry was never used, and the cluster waited for good

- **Kind:** hang
- **State:** mended
- **Test:** `TestFragmentIsPlacedAfterAGapThatWasFilledInTwoRuns` in `internal/storage/commitlog`
- **Found by:** the simulator

**How it showed.** In seed 42099158, with bad entries in several sites. One entry was whole only at east-2, after a gap. The gap was filled, and yet no store got past it.

**Cause.** The entries after a gap get their indexes by counting bytes from a known entry. The count ended with that entry's run, and this gap had been filled as two.

**Fix.** The count goes on through runs that adjoin.

**Cost.** None.
