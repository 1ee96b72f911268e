# FOR UPDATE got 55P03 after 9 s, when the cluster had stalled

- **Kind:** promise
- **State:** mended
- **Test:** `TestStallInALockQueueIsNotBlamedOnRivals` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With slow disks, a statement that waited in line was told after 9.03 s that other transactions were in line first. That
error is due only after 10 s.

**Cause.** A request that is overdue is given up once the frontier has stood still for 2 s. The error was chosen by whether the node was in
trouble, which takes 6 s.

**Fix.** A lock request that is given up before its own deadline gets 57P03.

**Cost.** None.
