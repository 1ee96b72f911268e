# A request that had lost most of its time to a stall was answered after more than 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestRequestThatLostItsTimeToAStallIsAnsweredInTime` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In [C14](../runs/checks.md) an advisory lock was granted after 10.7 s. The request had been in line for 1.9 s when a
site was lost beside one with slow disks. The next epoch began 6.9 s later, and the commit then took 1.9 s.

**Cause.** At that time each part of a request had [its own deadline](advisory-lock-answers-late-in-a-stall.md). The fix for that gave up a
request of 9 s only if the node was stalled at that very moment, and this stall had ended just before. The simulator shows 10.5 s with that
fix.

**Fix.** It is also given up if it has lived through 4.5 s of one stall, since it has then not been making progress.

**Cost.** Such a request gets 57P03, or 40003, where it might have succeeded a moment later. That includes an index build that had only just
begun when the stall did.
