# A commit of 100,000 rows with many indexes delays all others by seconds

- **Kind:** promise
- **State:** open
- **Test:** `TestNoCommitIsMuchLargerThanItsRows` in `internal/txn`

**How it showed.** A table with fourteen indexes makes 1.5 million keys of 100,000 rows. A commit of so many keys stopped all others for 4.7
s, with three nodes on three cores.

The superuser `tidewater` may commit as many plain rows. Commits of 100,000 plain rows without a pause give the others a p99 of about 1 s there, so `tidewater check --hostile=large-commits` fails.

**Cause.** A commit is one entry of the log, and is checked, replicated and applied in one piece, in its place in the one order.

**Fix.** [The limit was lowered](large-commit-stalls-cluster.md) as far as the promise of 100,000 rows allows. What is left to try is to cut
a commit into fragments, with a last one that commits them. Trimming, a takeover, a store's restart and the change feed all count on one
entry.

**Cost.** None.
