# Row locks were lost in a planned move if their node's word came late

- **Kind:** promise
- **State:** mended
- **Test:** `TestLocksOutliveAMoveToANodeThatHearsOfThemLate` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** After the adjudicator had moved to a node that was copying its rows, a transaction's next statement got 40001.

**Cause.** A new adjudicator gave up all locks that were not reasserted within 525 ms, and a crowded link can take longer. The simulator shows that.
That this was the case seen is a guess: five moves beside an emptied real node kept their locks without the fix.

**Fix.** It waits 2 s more for a node whose locks the last adjudicator has passed on, while that node's pings are prompt.

**Cost.** Other lockers wait as long. After a crash nothing is passed on, so a late word still loses its locks, as the contract allows.
