# Costly filters and many scans kept an adjudicator from all other commits

- **Kind:** security
- **State:** mended
- **Test:** `TestCostlyFiltersDelayOthersByOneTurnAtMost` in `internal/adjudicator`; also `TestFiltersOfReservationsShareABoundInEachTurn`, `TestCachedRangeThatCostsMuchToKeepIsDropped`, `TestOwnerGathersEachVersionOnceHoweverManySpansHaveIt` and `TestCoordinatorTriesBoundedVersions`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It was read in the code. One request's filters could take 130 ms at each check, and a large commit 0.25 ms for each row
that it wrote through windows. Under `spread`, both ends of a grant took time by scans times newer writes.

**Cause.** Each test of a row was bounded, and their sum was on nobody's account.

**Fix.** Filters count their work. A check shares the budget of costly reruns, and is a conflict beyond 4 ms. A window is closed once its
filter has cost 2 ms since it was last used. A grant walks each table once.
The filters of all reservations and holds share 16 ms of a turn, and then match every row.

**Cost.** In such a turn, writes wait for reservations that they would have passed.
A transaction whose filters need over 4 ms conflicts, where it might have committed.
