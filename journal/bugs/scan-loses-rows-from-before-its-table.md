# A new adjudicator's scan loses the rows that it reads too early

- **Kind:** promise
- **State:** mended
- **Test:** `TestScanWaitsForTheStoresToReachTheTablesBeginning` in `internal/adjudicator`
- **Found by:** a review

**How it showed.** In `BenchmarkRanges/ledger`, a second adjudicator missed 0.057 rows a commit for as long as it ran, and a commit took it 107 µs. No answer was wrong.

**Cause.** Its empty table began at the cut, which its own store had yet to reach. Pages were read at that store's frontier, the table refused them as too old, and the scan went on and ended.
Another scan of a table is made sixteen times as dear.

**Fix.** No page is asked for until the frontier has reached the table's beginning. That gave 0.003 misses and 37 µs. Pages are still lost while a large commit is ahead of the frontier, which lasts for about a round trip.
