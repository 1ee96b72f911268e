# `member drain` could print "512 of the 256 buckets"

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodeIsNotCalledRemovedOnTheWordOfOneThatIsBehind` in `internal/server/admin`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** While a node was drained from a site in which two other nodes had the same buckets on disk.

**Cause.** The command added up the buckets of the other nodes.

**Fix.** It prints what the steward awaits, which counts the union of their buckets.

**Cost.** None.
