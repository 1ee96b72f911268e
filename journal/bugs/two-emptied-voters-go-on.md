# Two nodes started on empty data folders, and the cluster silently went on without their last commits

- **Kind:** lost data
- **State:** mended
- **Test:** `TestTwoEmptiedVotersWaitThoughTheCouncilRemembers` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with two nodes a site. East was down while the voters of central and west committed. Then all started,
those two on empty folders. The cluster served without the commit, and asked no operator.

**Cause.** [Two emptied sites](two-emptied-sites-go-on.md) were noticed only by their seats in the council, and here most seats were on
other nodes. A seal took it for granted that one site at most had old disks, even if voters in two said that theirs were not their own.

**Fix.** No log is ended while the voters that say so are a quorum, together with those that are absent. The cluster waits for their disks,
or until an operator has abandoned enough of them. Status says why.

**Cost.** After the loss of such voters in two sites the cluster needs `member abandon`, even if the rest have every commit. Format 7: one
more flag in a ping.

**Repair.** If nodes of two sites were ever emptied at once, ask `tidewater.outcome` about what was acknowledged before.
