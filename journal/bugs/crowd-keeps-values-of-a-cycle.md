# After a crowd, a short `CYCLE` sequence repeated values before it had given the others

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCrowdLeavesNoValueOfAShortCycleWithItsNode` in `internal/sql/sequence`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** 50 callers at one node drew from a cycle of 100 values, and then another node drew 50. It gave 1 to 25 again, while the
first node kept 51 to 75.

**Cause.** [The fix for crowds](crowd-waits-near-a-sequences-end.md) made blocks of values that used to be claimed singly. A node that has
used half of a block claims ahead, and it did so for callers whom that block was about to serve. Nothing recalls the blocks of a cycle.

**Fix.** A claim counts only the callers for whom the node has no value, and the last 128 values of a range are never claimed ahead of need.

**Cost.** None.
