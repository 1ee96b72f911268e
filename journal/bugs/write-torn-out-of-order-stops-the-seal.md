# The cluster waits for good if a power loss leaves a hole in the last write of two sites

- **Kind:** hang
- **State:** open
- **Test:** `TestWritesThatAreTornOutOfOrderDoNotStopTheSeal` in `internal/sim`

**How it showed.** In the simulator, with files that were made by hand. All sites lost power. At the adjudicator and at one other site, the log ended with a page of zeros and then a whole entry,
as it may on a file system that writes the pages of an append in any order. The epoch never ended. No commit was lost.
It did not show with such a hole at one site only, or with logs that end in part of an entry, in zeros or in garbage at all three.

**Cause.** It came with [the fix for a bad byte](bad-byte-in-log-drops-later-commits.md). A log does not say where a write began, so a hole in one that was never synced looks
like damage to entries that were acknowledged. No node has what is missing, and `end` in control/seal.go must assume the worse.

**Fix.** None was tried, since it needs a change of format, and a mistake in that rule loses commits. What is left to try is to mark the first entry of each write.
A hole that no such entry follows lies in the last write, and is a torn end.

**Cost.** None.
