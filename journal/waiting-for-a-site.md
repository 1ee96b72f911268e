# When to wait for a site, and when to go on

## The problem

After [a hand-off](hand-off.md) the cluster must choose whom it can do without. If it goes on too readily it may lose commits, and
if it waits too readily it stops although two sites are well. Three cases forced a choice.

## When a lost site loses its vote

While it keeps its vote, it can stand in at once for either other site. Once it has lost it, the other two
can get over a restart without it. No rule gives both. We wait 6 s for a site that is silent, and not at all
for one whose machines refuse connections, since a new process could not stand in anyway (9c665c3).

Why not both? Say east is away, and central comes back from a restart with a disk that may be old. If east can still stand in, then central and east
may have decided an epoch while west was cut off, and only east would know. West cannot tell that past from a plain restart without trusting
clocks. So west and central must wait for east, or east must have had no vote. A test that moved a cut straight from east to west met this, and
committed nothing until the cut healed. We weighed a council of three nodes from each site, which outlives a moving cut and the loss of one node, but not the restart
of a whole site while another is away. We did not build it: it helps only sites of three nodes or more, and gives up a recovery that we promise.

## When every copy of a log is lost

A black-box test put old disks into the three voters of a log, and left the other nodes running. No design can save those commits. But the cluster
went on from the old disks, and the other nodes, which had their own buckets of later commits, showed half transactions as fresh. A cut can never
be below a frontier, so since d58b5a0 a steward that sees one refuses to go on. We chose that over rolling the witnesses back, which would
also be consistent, because waiting loses nothing if the right disks turn up. With no witness left, the loss is still not noticed.

## When a site's disks are full

With one site's disks full, a plain restart at another stopped all commits until there was room, in 4 tries of 4. The restarted member of the council left the decision to the other two,
of which one could not save its vote. It now recovers its seat whenever the majority needs a bad disk (6cf8aa4), and in six labs commits went on after 0.6 to 2.1 s.
We did not take the full site's vote away instead: it cannot be told from a slow one, which can still stand in for another.
