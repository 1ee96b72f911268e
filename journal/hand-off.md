# Hand-off: a new Raft group for every epoch

## The problem

Any node may die, stall, or come back with an old disk, and commits must go on within 2 s. Raft assumes that
a disk never forgets: the design's prototype lost a committed entry to a voter with a shortened log. The
first design kept long-lived groups, and so needed changes of membership, snapshots, elections that control
starts, and a recovery protocol for every voter of every log.

## How others do it

CockroachDB moves leases and members within long-lived Raft groups. FoundationDB treats its whole write path
as one generation: if any role fails, it locks the old logs, finds their end, and recruits all roles anew.
TigerBeetle keeps its members, and repairs a replica that has lost data from its peers before trusting it.

## The options

| option | |
| --- | --- |
| long-lived groups, sealed by a change of term | an election and a commit for each log, two round trips; all the machinery above |
| **a new group for each log of each epoch, sealed outside Raft** | one round trip to seal; no elections, snapshots or changes of membership in logs; a log is never truncated |

We built only the second, which is FoundationDB's shape (fc86177). Raft still replicates, retransmits and
paces. The epoch's record stands in for the first election.

It makes amnesia simple. A process that restarts never votes in a log that it had, so a seal need not even be
written down. Its disk is only evidence, and the rule for evidence is a dozen lines (`end` in
`control/seal.go`): every pair of leader and follower must be known about, through one that has not restarted,
or else through both.

Control works the same way. Each epoch names a council, a Raft group that decides one thing: the next epoch.
Only there does a restarted member have to recover its seat, and only if the others are no majority.

**Cut links** are handled below all this: a node that is not heard directly is reached through a third. So
control, logs and gateways see only nodes that are alive or not, and round trips that got longer.

**What it costs.** Replacing even a follower pauses every commit for some hundreds of milliseconds.

## When a lost site loses its vote

While it keeps its vote, it can stand in at once for either other site. Once it has lost it, the other two
can get over a restart without it. No rule gives both. We wait 6 s for a site that is silent, and not at all
for one whose machines refuse connections, since a new process could not stand in anyway (9c665c3).

Why not both? Say east is away, and central comes back from a restart with a disk that may be old. If east can still stand in, then central and east
may have decided an epoch while west was cut off, and only east would know. West cannot tell that past from a plain restart without trusting
clocks. So west and central must wait for east, or east must have had no vote. A test that moved a cut straight from east to west met this, and
committed nothing until the cut healed. We weighed a council of three nodes from each site, which outlives a moving cut and the loss of one node, but not the restart
of a whole site while another is away. We did not build it: it helps only sites of three nodes or more, and gives up a recovery that we promise.

## Measured

`tidewater check --faults kill-node,kill-site --trials 10 --seed 103` at 3ac7a9b, nine nodes, a busy machine.
The pause in seconds:

| lost | trials |
| --- | --- |
| a node | 1.34, 0.63, 1.18, 1.14, **2.23**, 1.13, 1.47, 0.80, 0.87, 0.92 |
| a site | 0.64, 0.28, 1.36, 0.35, 0.30, 0.33, 0.38, 1.40, 0.46, 0.43 |

Later trials are in [the promises](../docs/guarantees.md).

## Shortening the pause

With nine logs, 2 of 10 lost nodes paused the others for over 2 s (`--placement spread --faults kill-node,cut-node
--trials 5 --hold 6s --seed 2`, beside 10,000 a second, f7fe43b). The nodes' logs showed where the time went.

| step | took | change (f328a8b, e05fb8d) | then |
| --- | --- | --- | --- |
| noticing a silent node | 750 ms | 550 if no other node hears it either, since there is then no relay to wait for | 550 |
| sealing | about 400 | a lost leader's followers send each other their last entries unasked; the council is led from the best site | 113 to 170 |
| deciding, if the council's leader was the one lost | 310 | its second member stands as soon as the first is overdue | one round trip |
| starting a void request over, at a site that borrows rows | a round trip for each read | it reads them all in one go | one round trip |
| a second epoch, for a node that had come back | 600 | what can wait does so until the epoch is 1.5 s old | |

The changes were measured together: in 18 lost nodes the longest pause was 1.53 s, and in 12 lost sites 1.52 s (seed 21).
The wait for an old enough epoch was 3 s then, and became 1.5 s so that a contended table is gathered sooner. The 400 and the 600 are
estimates from the logs, and "one round trip" is what the change should leave; we did not time those steps apart.

**One of those changes never worked.** We had not timed the steps apart, and when we traced slow requests, deciding still took 310 ms whenever the
council's leader was the one lost. Raft's first leader appends an empty entry at birth, which the second member took for a sign that the first was acting. So it never
stood early, and it waited out 1.5 s if the loss came just after an epoch began. Once elected, it also spent a round trip probing logs that must match.
In the simulator, from the leader's pause to the next epoch took 1.07 s in an old epoch and 1.83 s in a new one, and now takes 0.92 s in both
(`TestLosingTheCouncilsLeaderCostsNoElection`). A retry after a schema change could not be handed to the adjudicator either, and borrowed its rows one at a time; now it can.

Under `spread` a second hand-off often followed a fail-over by 1.7 s, to give its ranges back to a node that had come back from an earlier fault. One write that met that, a schema
change and borrowed rows took 2.2 s (9a31090). An epoch that ends in any case now takes in every node that has been well for a second (072a07d).

**At peak on real machines it was not enough.** Sealing a silent leader's log took 0.94 s (6a6d986, measured before a rebase). We guessed that the followers' last
entries, up to 4 MB, crawled over a connection that had been idle. So they now send 256 KiB at most, and ask for the rest at once
(fa238a5, ae71ceb). It still took 0.63 s, and the pause 2.107 s (51841bd), so that guess is at best part of the cause. We did not skip
the copy to a second site, which would leave the last commits with one. Demoting a lost site also paused a cluster that was still working
off its backlog, so it now waits a second more for each 10,000 commits a second. Without central the backlog was then gone after 14 s, not 18.

We did not overlap the seal with the council's decision, which would save a planned hand-off 70 ms. A proposal could then
name a cut that only one disk reaches, and if that disk were lost no later leader could either commit or drop it.

**A site that turned slow ended the epoch**, and paused the other two for 2.6 s. As it gave its peers up one by one, its
member of the council sealed the log on account of the first, and the seal arrived 2 s later. A member now acts only while
most of the council is prompt (4c6d250).

## Pauses that were not the hand-off's

At 072a07d the longest pauses, 1.76 and 1.97 s, followed the loss of a node at west, which has no adjudicator. They came late in a run, when the check's
table had grown. We killed west's nodes in turn beside 10,000 a second and the check's clients, with 20,000 more rows in that table, and traced slow requests.
Writes to rows that nobody else wanted spent up to 2.1 s in the adjudicator.

They came from a site that was borrowing rows, and had been left to the adjudicator to finish. So they named no writes in advance, and a write whose value is
unknown must wait for every reserved predicate on its table. While the check's index was missing, some client nearly always had one. A rerun now shows
its values to those filters, as a first attempt does. It also no longer borrows rows before it is handed over a second time.

| two labs side by side, 6 cores each | nodes killed in each | the longest uncontended write in each |
| --- | --- | --- |
| d58b5a0, with the second change alone | 8 | 2.36, 1.82 s |
| b5e31b4 | 9 | 1.20, 1.08 s |

The rows were run minutes apart on a shared machine, and the wait is rare, so they show less than `TestRerunDoesNotWaitForAPredicateThatItMisses` does.
We had first blamed a schema change that kept its table reserved, but a trace of 10 kills found no such reservation.

## When every copy of a log is lost

A black-box test put old disks into the three voters of a log, and left the other nodes running. No design can save those commits. But the cluster
went on from the old disks, and the other nodes, which had their own buckets of later commits, showed half transactions as fresh. A cut can never
be below a frontier, so since d58b5a0 a steward that sees one refuses to go on. We chose that over rolling the witnesses back, which would
also be consistent, because waiting loses nothing if the right disks turn up. With no witness left, the loss is still not noticed.

## A restart beside a full disk

With one site's disks full, a plain restart at another stopped all commits until there was room, in 4 tries of 4. The restarted member of the council left the decision to the other two,
of which one could not save its vote. It now recovers its seat whenever the majority needs a bad disk (6cf8aa4), and in six labs commits went on after 0.6 to 2.1 s.
We did not take the full site's vote away instead: it cannot be told from a slow one, which can still stand in for another.

## What we guessed wrong

- That losing a site would be the hard case. Losing one node is slower: its neighbours borrow its rows from
  another site, one round trip for each step of a transaction. A transaction now borrows once, and is then
  handed to the adjudicator to finish (f56ad94).
- That handing over would also pay under `spread`, from the third borrowed step on (a5cbf7c). There each step of a rerun waits for holds as well
  as rows, and the borrowing site's p99 went from about 480 to 1,150 ms. We took it back.
- That a member which refuses a candidate's shorter log should stand at once. The very first cluster never
  formed: two members deposed each other for ever, each a round trip before the other could commit.
- That the council's order of who acts could rest on gossip about who has a seat. At the founding that news is
  a ping late, and all three acted.
