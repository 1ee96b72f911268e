# The comparison of copies never ends its pass beside a table that grows fast

- **Kind:** promise
- **State:** open
- **Test:** `TestComparisonEndsBesideAGrowingTable` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** A table with a rising key got 20,000 rows a second. The pass was through the stores in 20 s, and had not ended after four minutes.
No store's row is compared meanwhile, so a wrong copy of any table would go unnoticed.

**Cause.** After the stores, `checkFilter` in `adjudicator/verify.go` walks all keys of each table that has a filter, 2,048 in a step, with at least 100 ms between steps.
Each step reads at a new timestamp, and the walk has no fixed end.

**Fix.** None yet.

**Cost.** None.
