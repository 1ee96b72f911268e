# The drill failed now and then, with "it is reading its disk"

- **Kind:** test
- **State:** mended
- **Test:** `TestNextTroubleFindsItsTargetWhileANodeStarts` in `internal/harness/drill`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `TestRoughRunsByItselfOnALab` failed once under the race detector, and with it a whole run of CI.

**Cause.** A trial asked one node for the status, once. It knew which nodes it had struck itself, but not that the trial before it had just
started that node again.

**Fix.** It asks every node that it has left alone, until one has read its disk and knows an epoch.

**Cost.** None. The drill's troubles, timing and limits are the same.
