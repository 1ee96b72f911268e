# Small writes starved behind large commits that took turns

- **Kind:** promise
- **State:** mended
- **Test:** `TestSmallWriteGetsATurnAmongLargeCommits` in `internal/harness/sim`
- **Found by:** a tester, with a script on real processes

**How it showed.** Beside four clients that kept updating 1.2 MB of a table, an update of one row got 53000 twelve times of twelve.

**Cause.** It waited for a large commit, which made it too old to be run again. That counted as no loss, so it had no place in line, and the next large retry was granted before it was back.

**Fix.** From the second attempt on, or after a long wait, that is a lost try like any other (`lostByAge` in `txn/submit.go`).

**Cost.** None.
