# A pool on a hot row was refused if its answers were large

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeAnswersOfAHotRowWaitForTheLinksAlone` and `TestWindowOfLargeAnswersOpensOnFreeLinks` in `internal/harness/sim`
- **Found by:** a tester, before 0.3.1 was released

**How it showed.** 100 clients counted visits on one row, and each got back 6 KB. On free links they made half the commits of 0.3.0, and hundreds got 53000. With 48 KB it was a tenth.

**Cause.** The [bound on large answers](large-answers-stall-all-commits.md) was a fixed 4 MiB a second, whatever the links could carry. Beyond it, transactions went back to their gateway to take turns.

**Fix.** They wait at the adjudicator for [a window that follows the links](../answers.md#the-adjudicators-window).

**Cost.** A request that has waited is run once more. The window takes some round trips to open, so answers of 48 KB made 980 commits a second over 12 s, where 0.3.0 made 1,100.
