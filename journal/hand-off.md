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

## Measured

`tidewater check --faults kill-node,kill-site --trials 10 --seed 103` at 3ac7a9b, nine nodes, a busy machine.
The pause in seconds:

| lost | trials |
| --- | --- |
| a node | 1.34, 0.63, 1.18, 1.14, **2.23**, 1.13, 1.47, 0.80, 0.87, 0.92 |
| a site | 0.64, 0.28, 1.36, 0.35, 0.30, 0.33, 0.38, 1.40, 0.46, 0.43 |

Later trials are in [the log of checks](../bench/checks.md). [Another entry](pause.md) has what shortened the pause, and [a third](waiting-for-a-site.md) when
the cluster must wait.

## What we guessed wrong

- That a member which refuses a candidate's shorter log should stand at once. The very first cluster never
  formed: two members deposed each other for ever, each a round trip before the other could commit.
- That the council's order of who acts could rest on gossip about who has a seat. At the founding that news is
  a ping late, and all three acted.
