# An acknowledged commit is lost if both its disks are made to look as if they never had it

- **Kind:** lost data
- **State:** open
- **Test:** `TestCommitOutlivesTwoDisksThatLookOlder` and `TestCommitOutlivesTheRemovalOfItsFileInTwoSites` in `internal/sim`

**How it showed.** In the simulator. Two sites alone have the last commit, and the power fails. Then the log at the adjudicator's site is
damaged while the other site is put back from a snapshot of its running node. Or in both sites the log's last file is removed, or cut within
its last write. The cluster goes on without the commit, and says nothing.

**Cause.** The disks are then what they would be if the commit had never been synced in two sites, as after any power loss. The third site
has never heard of it.

**Fix.** Each file [says how far it was written](damaged-end-passes-for-a-torn-one.md), and an [old disk at home is found
out](snapshot-at-home-disproves-damaged-entries.md). For the snapshot no fix is possible: no rule can tell equal disks apart, and to wait in
both cases would stop the cluster for one bad disk. A cut or removed file could be told by a second record, synced elsewhere after each
write, which has not been tried. Disks that go back together with that record would still pass.

**Cost.** None.

**Repair.** Put back no snapshot beside a damaged log, and remove or cut no file of a log except as the runbook says. If it has happened,
ask `tidewater.outcome` about the last transactions before the power failed, and repeat those that are gone.
