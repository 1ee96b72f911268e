# A commit of 100,000 rows with many indexes delays all others by seconds

- **Kind:** promise
- **State:** open
- **Test:** `TestNoCommitIsMuchLargerThanItsRows` in `internal/txn`

**How it showed.** A table with fourteen indexes makes 1.5 million keys of 100,000 rows. A commit of so many keys stopped all others for 4.7
s, with three nodes on three cores. The superuser `tidewater` may commit as many plain rows.

**Cause.** A commit is one entry of the log, and is checked, replicated and applied in one piece, in its place in the one order.

**Fix.** [The limit was lowered](large-commit-stalls-cluster.md) as far as the promise of 100,000 rows allows, and a role [rests after
each](hostile-client-delays-others.md). The limit cannot be raised either, though 100,000 rows pass it if they have over fourteen indexes,
if an update changes over seven, or if two indexes repeat all of their 32 MiB. What is left to try is to cut a commit into fragments, with a
last one that commits them. Trimming, a takeover, a store's restart and the change feed all count on one entry.

**Cost.** None.
