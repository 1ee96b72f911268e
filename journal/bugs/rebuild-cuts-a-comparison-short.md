# A store was rebuilt before most of its wrong rows had been found

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOneComparisonFindsWrongRowsInAllBuckets` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In a lab, 6,000 of one store's 18,000 rows were changed. `tidewater verify` found 148, and said that it could not compare
the rest. A few seconds later the cluster was healthy, and that store served the others.

**Cause.** The store was replaced within half a second of the first verdict. The new one has no layer as old as the comparison's timestamp.

**Fix.** A replacement takes over only after 3 s with no new verdict. One run then found all 6,000, in 30 s.

**Cost.** The store counts as damaged for that long. One that is replaced in a longer gap is still named as not compared.
