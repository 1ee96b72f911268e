# With slow disks or a slow site, a fail-over never ended

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlowDisksElectALeader` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With syncs of 600 ms at east, central was lost, and nothing committed for as long as the disks stayed slow. In
`slow-site-and-restart-never-elects`, east's links took 1.5 s and central only restarted (`TestSlowLinkElectsALeader`, `TestRestartBesideASlowSite`).

**Cause.** The council's timers were fixed. A candidate began a new term before the votes of the last were saved, and members gave each other
1.5 s whatever the round trip. A restarted member left the decision to a majority that needed the slow link. And under `spread`, a new epoch
was tried every 8 s, before slow disks had made its first entries durable.

**Fix.** A candidate whom nobody has refused asks again in the same term, so no vote comes too late. After a refusal its timeout doubles, and it gives way to
a rival for twice as long as that one waits. A slow member stands aside while the quick ones are a majority, and a restarted one recovers its seat if they are not.
Where commits need slow disks or links, a stall ends the epoch after 32 s. A node counts as caught up by its farthest adjudicator,
and while commits take seconds, once it is as far as the others. Before, none that restarted then ever served (`TestNodesServeAgainWhileEveryDiskIsSlow`).
While fewer than two sites have a good disk there is one adjudicator, since a node syncs its logs in turn (`TestSlowDisksGetOneLog`).
`tidewater simulate --lasting` leaves such faults in force. It failed on a tenth of its seeds before.

**Cost.** After many lost elections in one revision, a member may wait up to 24 s for a rival that no longer acts.
