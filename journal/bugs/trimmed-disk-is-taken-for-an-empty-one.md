# With all nodes up and one bad byte in one site, the cluster waited for an operator

- **Kind:** hang
- **State:** open
- **Test:** `TestTrimmedDiskIsNotTakenForAnEmptyOne` in `internal/sim`

**How it showed.** In the simulator, in one of about 2,000 seeds. A voter restarted, and trimmed all its logs before it got its vote back. The second site died, and the adjudicator
wrote on alone. Then the power failed everywhere, and one of those last entries went bad. None of them had been acknowledged, but the epoch never ended. A node that has just been
added, and restarts before it holds any log, has the same effect.

**Cause.** A node that starts without any log says that it is blank, and a seal does not let a blank disk speak against the entries that follow damage in another site
([why](bad-byte-in-log-drops-later-commits.md)). It cannot tell a disk that was emptied from one that had nothing to keep.

**Fix.** None yet. To call a node blank only if its store is gone too would end the wait, but would lose commits where a log folder alone is lost. What is left to try is a file in the log
folder that trimming never removes. Meanwhile nothing is lost, and "A bad disk" in the runbook says how to go on.

**Cost.** None.
