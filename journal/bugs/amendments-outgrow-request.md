# A small request could make a commit of any size

- **Kind:** security
- **State:** mended
- **Test:** `TestRowsThatHaveGrownMuchTakeNoDeltas` in `internal/adjudicator`; also `TestDeltasAreCountedInTheirRequest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. An update that adds to thousands of rows was amended on their newest values, however large those
had become. And a request that brought 100 MiB of old values for that counted as a small one.

**Cause.** Neither was counted against the bounds on a commit, or the share of large ones.

**Fix.** Amendments may add 1 MiB to a commit, and otherwise it is run again. What a request brings for them counts towards its size.

**Cost.** Such an update is run again, where it was amended.
