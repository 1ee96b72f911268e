# A commit of 100,000 rows with many indexes delays all others by seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestNoCommitIsMuchLargerThanItsRows` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A table with fourteen indexes makes 1.5 million keys of 100,000 rows. With one node a site, a commit of so many keys
stopped all others for 3 to 5.5 s. It now does for 1.3 s, and for 3 to 4 s if the nodes first have to get the memory from their system. The
superuser `tidewater` may commit as many plain rows.

**Cause.** A commit is one entry of the log, and is checked and applied in one piece, in its place in the one order. Of the 1.3 s, 0.2 are
at the adjudicator, 0.35 in writing and syncing the entry at two sites, 0.3 in the feed and 0.45 in the store.

**Fix.** [The limit was lowered](large-commit-stalls-cluster.md) as far as the promise of 100,000 rows allows, and a role [rests after
each](hostile-client-delays-others.md). The writes are now [sent ahead](large-commit-pauses-narrow-links.md), so the links add nothing. The
limit cannot be raised either, though 100,000 rows pass it if they have over fourteen indexes, if an update changes over seven, or if two
indexes repeat all of their 32 MiB. What is left is work that each later commit may depend on. To take it off their path, the adjudicator,
the logs and the stores would all have to take a commit in fragments that are not yet visible, with a last one that commits them. Trimming,
a takeover, a store's restart and the change feed all count on one entry, and a mistake there would show half a commit.

**Later.** Such a commit now [goes in pieces](../pieces.md).

**Cost.** None.
