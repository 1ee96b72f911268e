# The retry of a large commit reserved a hot row that it only added to

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryOfALargeCommitHoldsUpNobodyWhoOnlySharesItsTotal` in `internal/harness/sim`
- **Found by:** [the referee](../runs/last-check.md), and a build that printed each step of every slow request

**How it showed.** Beside faults and large commits, a `CALL` of four small commits took 11 to 15 s, and a large upsert got 55P03 after 10 s. They shared one row, a counter that all calls add to.
In the test, which has no fault, an addition waited 2.5 s.

**Cause.** A large commit that has lost reserves all that it wrote, and keeps that while its pieces travel. That included the counter, although it sends a delta for that row, and so loses to none of its writers.
Each of the procedure's commits could meet another such reservation. The writers' waits were also charged as a debt on the counter, so the next large retry first rested for up to 5 s.

**Fix.** A commit in pieces reserves a row for which it sends a delta only once it has had its turn and still lost (`TestLargeCommitThatLosesOverItsTotalWins`).

**Cost.** If the delta itself is refused, as when the row has passed a bound, such a commit needs one more attempt.
