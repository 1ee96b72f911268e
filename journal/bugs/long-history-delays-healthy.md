# After a site was emptied, status took minutes to say healthy

- **Kind:** promise
- **State:** mended
- **Test:** `TestHistoryIsFetchedWithinAMinute`, `TestSilentHolderDoesNotHoldUpHistory` and `TestHistoryCrossesACongestedLinkAPieceAtATime` in `internal/storage/commitlog`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** An outside checker emptied each site in turn, after six minutes at 3,000 requests a second. After the third, the cluster
was not healthy within its limit of a minute ([R18](../runs/checks.md)). No commit was lost.

**Cause.** It came with [the fix that has healthy wait for history](removal-loses-history.md). A log was fetched in pieces of 512 KiB that
each took a round trip, from one holder, and at no more than 5 MB a second.

**Fix.** A long hole is split by taking a piece from its middle, and up to sixteen parts are fetched side by side, from all holders. Their
number grows with each piece that comes soon over links that have room, and halves otherwise, so a narrow link still carries one at a time.
The pace is 50 MB a second.

**Cost.** Up to 8 MiB is on its way to a node. A fetched log lies in some dozens of files more. The request has one more flag.
