# When all disks were slow, the adjudicator kept moving

- **Kind:** promise
- **State:** mended
- **Test:** `TestAdjudicatorStaysWhenAllDisksAreSlow` in `internal/harness/sim`
- **Found by:** an outside review of 099e3b7

**How it showed.** Slow disks everywhere cost several hand-offs, each with its pause, and none helped.

**Cause.** Each node probes its own disk at its own times. So disks that became slow together, or well together, were found so one after another, and there was always a node that seemed better.

**Fix.** The adjudicator leaves a slow disk only for one that [has been quick for a while](../noticing.md).
