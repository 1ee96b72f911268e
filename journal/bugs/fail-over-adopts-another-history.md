# One fail-over had a serving cluster take up the other history of a disk that had come back

- **Kind:** hang
- **State:** mended
- **Test:** `TestFailOverAdoptsNoEpochThatOneSiteAloneHas` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** All sites were put back from snapshots, and went on to revision 8 of epoch 2. East then came back on its own disk, at revision 4
of epoch 4. When the adjudicator restarted, the other two adopted epoch 4, and stopped. To empty east no longer helped.

**Cause.** [The fix before it](forgotten-revision-undoes-an-epoch.md) let a node adopt a later epoch with a lower revision whenever no adjudicator
of its own ran. That is so at every fail-over.

**Fix.** It adopts one only if both other sites are within reach, and all their nodes that are have that epoch or a later one.

**Cost.** While such a disk runs, a restart of the others can wait until it is emptied.
