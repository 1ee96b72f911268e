# One file of an abandoned history's log was taken, among a node's own

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOneSegmentOfTheLostHistoryIsRefused` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, after two sites had been lost. A segment from central's old disk lay in its `log` beside its own, as
after a copy of one folder over another. The node served. The file was named for an epoch to which the new history gives other commits.

**Cause.** The list of boots spoke for all segments in its folder.

**Fix.** Revisions list each generation with the last epoch that it shares with the abandoned history. A segment of an earlier generation
and a later epoch is refused.

**Cost.** Format 7: a few bytes in each revision, for each abandonment. One from before the upgrade is not listed.

**Repair.** Empty that node's data folder.
