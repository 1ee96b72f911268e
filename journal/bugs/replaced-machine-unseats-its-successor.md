# A machine that had been replaced kept its successor out of the cluster when it was switched on

- **Kind:** promise
- **State:** mended
- **Test:** `TestMachineThatWasReplacedDoesNotDisplaceItsSuccessor` in `internal/control`
- **Found by:** a tester, on real processes

**How it showed.** The good node of that name was out of reach most of the time, and nothing said why. With one more site lost, commits kept failing.

**Cause.** Each ping from another process counted as a restart, so the two took the name from each other.

**Fix.** Only the process at the member's address hears the others. One that hears nothing never displaces one that is heard, if its revision is earlier or it has been displaced before. Nodes log `two processes have one node's name`.

**Cost.** A restart on an old disk is noticed a ping later. A namesake with the present revision, or an empty disk, still takes the name once, for one ping.
