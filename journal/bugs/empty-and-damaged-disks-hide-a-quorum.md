# A commit could be cut off if two sites each had one emptied disk and one damaged log

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDisksThatShowTheirFaultsLoseNoCommitInAnyNumberOfSites` in `internal/control/seal`
- **Found by:** reading, as [the seal](../seal.md) was made a pure function

**How it showed.** In a model of the disks, with nine voters. Two of each of two sites have a commit. In each site one of them is then emptied, and the
other loses the end of its log. All four say so, and the seal ended the log below the commit.

**Cause.** There was a rule for empty disks and a rule for damaged ones. The first counted a damaged disk as a witness. The second was skipped
if the undamaged disks were enough, among which it counted the empty ones.

**Fix.** One rule: the disks that are known to be bad, in whichever way, must not be a quorum together with those that have not reported.

**Cost.** The cluster waits in that case, until a right disk is back or an operator gives the commit up. With one bad site nothing changes.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
