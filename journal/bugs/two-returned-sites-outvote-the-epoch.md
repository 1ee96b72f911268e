# Two sites that came back on their own disks went on without the commits that the third had made meanwhile

- **Kind:** lost data
- **State:** mended
- **Test:** `TestLaterEpochWithALowerRevisionStopsASeal` in `internal/control`
- **Found by:** a tester of a fix

**How it showed.** On real processes. Two sites were spoiled, and the cluster went on in epoch 2, with a lower revision than their own disks had of epoch 1.
When both disks were put back, those sites ended epoch 1 again, and served without 30 acknowledged rows. East had them, and was within reach.

**Cause.** Since [an earlier fix](fail-over-adopts-another-history.md) neither adopts epoch 2 on one site's word. Nothing then kept them from making their own.

**Fix.** No epoch ends while a node within reach, of the same generation, is in a later one whose revision is no higher. Status names that node.
The case now waits on real processes. A script for the simulator did not reach it, so the test is of the rule alone.

**Cost.** The cluster waits until the disks of one of the two histories are taken away.

**Repair.** Ask `tidewater.outcome` about what was acknowledged between the recovery and the return of the disks.
