# A fail-over waits for a site that catches up over a narrow link

- **Kind:** promise
- **State:** open
- **Test:** `TestFailOverDoesNotWaitForASiteThatCopiesItsRows` in `internal/harness/sim`
- **Found by:** [a run on real processes](../warm-heirs.md#seen-on-the-way)

**How it showed.** East was emptied, and copied behind a link of 8 Mbit/s. Central was then killed. The next epoch began after 10.6 s, and west's clients lost their row locks.
In the script east has 5 MB to get at 2 Mbit/s. A commit at west gets 40003 after 9 s, and the epoch ends after 29 s. If central is killed within 5 s of east's return, the commit takes under a second.

**Cause.** In the script, east offers the next epoch at once, and then waits until the cut is durable. The link is full of the log's old entries, which east is being fed. Which message waits behind those was not traced, nor whether the real run waited for the same.

**Fix.** None has been tried.

**Cost.** None.
