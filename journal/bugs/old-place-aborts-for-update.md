# A transaction that locked its one row first got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestFirstForUpdateIsNoVictimOfAnEarlierTry` in `internal/harness/sim`, `TestRequestThatHoldsNothingIsNoVictim` in `internal/adjudicator/reservation`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A connection had got 40001 on one row, and went on to lock another, whose holder wanted the first. The lock seeds of `simulator-seeds-fail` were this, `idle-row-is-locked` and `writer-passes-a-reservation`.

**Cause.** It was given the old row's reservation, and then waited for its own row while it held that: a deadlock over a row that it did not want.

**Fix.** A first statement holds nothing while it waits. If it locks only other rows it is no retry, and a retry asks for both sets in one request. One that needs a second request renews its leases, and in a
deadlock lets go of all and asks again. A request that holds nothing is never the victim. Only a reservation of the whole row stands for a `FOR UPDATE`.

**Cost.** A retry whose first statement locks rows runs that once more, to learn which.
