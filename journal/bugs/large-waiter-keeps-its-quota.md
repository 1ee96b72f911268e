# A large commit that waits for a lock holds up other large commits

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeCommitThatWaitsForALockDelaysNoOther` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** A batch of 99,000 rows waited for one locked row. A batch of 60,000 others, of the same role and at the same node, got 53000 after 5 s. Commits of under 2,000 rows never notice.

**Cause.** A request keeps its share of the node's quota for large commits until it is decided.

**Fix.** None has been tried. To give the share back would let any number of large requests gather at the adjudicator, and stall everybody as the lock ends.
Better, its gateway would withdraw it, wait for the lock with a small request, and then send it again.

**Later.** Its writes now go ahead [as pieces](../pieces.md), so the request that waits is small, and takes no share.

**Cost.** None.
