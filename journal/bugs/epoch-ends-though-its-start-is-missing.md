# After a snapshot in one site and a disk with only `control` in another, the cluster stalls, and their own disks no longer help

- **Kind:** lost data
- **State:** open
- **Test:** `TestNoEpochEndsWhileTheLastOnesEndIsMissing` in `internal/sim`

**How it showed.** In the simulator, under `spread`. Two sites begin an epoch without the third, and commit. One is put back from a snapshot
of its running node, and the other loses all but `control`. That epoch is cut at its start. No node serves in the next, since no disk has
the end of the one before, and status says so. If the right disks come back now, their commits lie above the cut.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md), but with a sign that is not used: an epoch begins only once its
predecessor's end is in two sites, and now it is in none. A seal does not look at that.

**Fix.** None has been tried. Left to try: end no epoch while all nodes are within reach and `View.Recoverable` lacks a bucket. That is
known to be an estimate: it leaves out damaged stores, and all but the last 128 stretches of a node's logs. So it must first be shown never
to stop a cluster that could go on after a power loss. Where the third site has that end, the sign is missing too.

**Cost.** None.

**Repair.** Put back no snapshot while another site's disk is spoiled. If it has happened, restore a backup.
