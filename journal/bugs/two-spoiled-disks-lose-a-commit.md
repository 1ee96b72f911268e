# An acknowledged commit is lost if both its disks are spoiled, and one of them goes back whole

- **Kind:** lost data
- **State:** limit
- **Test:** `TestCommitOutlivesTwoDisksThatLookOlder` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Two sites alone have the last commit, and the power fails. Then both are put back from snapshots of
their running nodes. Or the log at the adjudicator's site is damaged, and the other site is put back. The cluster goes on without the
commit, and says nothing. So it does if a log is cut or removed together with the file `watermark`, which is to make a snapshot by hand.
One snapshot of a running node is enough, if the other disk is empty, is an older copy, or has lost its log. What is left of that other disk
may show that the snapshot is old. The cluster waits if a store has got further than the logs, if a log or a watermark of the epoch tells of
more, or if `control` names a [start](epoch-ends-though-its-start-is-missing.md) or a [checkpoint](epoch-is-cut-below-its-checkpoint.md) that
no disk reaches. `control` tells of no commit since the voters last changed. So with that alone left, later commits are lost if the third
site has the logs up to that change.

It also waits if a [segment's header](log-ends-below-what-a-header-knows.md) or a [store that was set aside](store-that-is-set-aside-shows-nothing.md)
says that a log was durable further, or if a [watermark tells of a later epoch](watermark-of-a-forgotten-epoch.md).

The proof below is for disks that keep no sign. [Two further kinds of sign](signs-of-a-lost-commit-are-passed-over.md) now count too.

**Cause.** A site whose disk has gone back whole is, byte for byte, a site that the commit had not reached when the power failed. The third
site has never heard of it either.

**Fix.** Each file [says how far it was written](damaged-end-passes-for-a-torn-one.md), a
[watermark](cut-or-removed-log-passes-for-whole.md) tells of files that are cut or removed, and an [old disk at home is found
out](snapshot-at-home-disproves-damaged-entries.md). For what is left no fix is possible. Take a second history, in which the power fails
just before the entry reaches the other site, so that nobody is told of a commit. With two snapshots, let it fail just before home writes
the entry. With damage at home, let the same damage strike. The disks of all three sites are then equal in both histories, whatever nodes
write, and nothing else outlasts a power loss. So any rule does the same in both. In the second it must go on, since a power loss and one
bad disk are promised to need no operator. So it goes on in the first. To have a third site sync each commit would only move the bound, and
stop all commits while one site is away.

A sign on a node that is out of reach is as good as none. The disks within reach are then equal in both histories, and a power loss after which one node stays down needs no operator either.

**Second reading.** It stands. A count of starts or a hash chain goes back with its disk. Only a witness that cannot be put back, such as a counter in hardware, would break the proof, and a node has none.

**Cost.** None.

**Repair.** Put back no snapshot beside a damaged log, or in two sites, and remove `watermark` only as the runbook says. If it has happened,
ask `tidewater.outcome` about the last transactions before the power failed, and repeat those that are gone.
