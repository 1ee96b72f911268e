# The comparison of copies never ends its pass beside a table that grows fast

- **Kind:** promise
- **State:** mended
- **Test:** `TestComparisonEndsBesideAGrowingTable` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** A table with a rising key got 20,000 rows a second. The pass was through the stores in 20 s, and had not ended after four minutes.
No store's row is compared meanwhile, so a wrong copy of any table would go unnoticed.

**Cause.** After the stores, `checkFilter` in `adjudicator/verify.go` walks all keys of each table that has a filter, 2,048 in a step, with at least 100 ms between steps.
Each step reads at a new timestamp, and the walk has no fixed end.

**Fix.** Filters have a walk of their own (`verify/filters.go`), for which no pass waits. It takes a 32nd of the buckets at a time, through all tables and nodes, so it outruns a table that gets up to some 400,000 rows a second.
A fixed end for the walk was considered. It does nothing for keys such as (card, request), which grow everywhere, and a pass would still wait a month for a terabyte.
`TestFilterThatLacksAKeyIsFoundInTheBackground` shows that a wrong filter is still found.

**Cost.** The two walks run side by side, so the stores may serve ten more pages a second. The walk's place is not saved: after a restart it begins at any share. `tidewater verify` still waits for the filters, at up to 200,000 keys a second.
