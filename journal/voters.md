# Three voters a site, and no Raft in the log

## The problem

At 4d04225 a log was a Raft group with one voter in each site. On twelve servers at peak, the silence of east's voter cost east 1 s and
the others 0.5 s. A voter that was 60 ms slow gave all of east a p99 of 275 ms, for as long as it lasted. And any change of a voter ended
the epoch, with a seal and a pause.

## The quorum

| option | |
| --- | --- |
| Raft with nine voters | five of nine is a site and two more nodes. One lost node at home then needs all of east, or some of west: 110 ms for 70 |
| two voters a site, either of which counts | a seal must then stop both, so the loss of one blocks it |
| **most of three at home, and most of three in one other site** | any one node in each site can be lost. Two at home are enough to seal, with no wide-area trip |

Only the last was built (45bf1e5); the first two fail on paper. etcd's Raft cannot count like that, and we used little else of it:
a log never had an election, since a new leader meant a new epoch. So a log is now one writer, voters that exchange three rising timestamps, and a seal.
The council is still Raft.

An entry crosses to each site over two *lanes*, from different nodes to different nodes. It costs the link twice the bytes, and
makes the loss of either end cost nothing. A site's voters pass entries to each other, and fetch what their own lane is late with. The third voter of a site is sent
at once only what a commit waits for (e0ee7c7).

## Revisions

A change of voters, seats or stores is now a *revision*, which keeps the logs. Nodes hear of it at different times, so until the new voters have made an
entry durable, a seal must stop the former ones too.

Fresh reads used to ask two voters. With lists that change under them they would have had to ask most of two lists. They now ask the adjudicator for a
timestamp that it has yet to close, and wait for it. That needs no quorum, since the frontier only gets there if the adjudicator was still in office.
It makes a read as slow as a commit, about 4 ms more than before.

## Large entries

With every link capped at 20 Mbit/s, one commit of 10 MB took 4.7 s at 4d04225. With lanes it stopped the cluster for over two minutes. The spare lane sent it
too. The full link lost pings, so heartbeats went by a relay and overtook it, and the lane went back for it every half second. After 8 s the stall had
the log sealed, and six voters fetched it twice a second.

| option | 10 MB | 28 MB (60 s at 4d04225) |
| --- | --- | --- |
| a site asks for nothing while a large message is trickling in (not kept) | 14 to 29 s. A relay passes a message on only once it is whole, so the receiver sees no trickle | |
| **the sender ships it once for each site, and again only after the time that 1 MB/s would take** (eda98c0) | 6.4 s | 16 s |

So a large entry has no second lane, and one that is really lost waits a second for each megabyte.

## What it costs

Twelve nodes on one busy machine, `peak` at 20,000 a second: the median rose by 1 to 1.5 ms, and CPU by about a sixth. Logs take three times the disk.
On [twelve servers](runs/machines.md) at 150,000 a second, with all else that changed since 4d04225, CPU rose from 140 to 168 µs a commit, and the median by 3 to 8 ms.

## What we guessed wrong

| the guess | what happened |
| --- | --- |
| a new voter can begin wherever the log is | so a replica is now a list of runs with gaps. But then a file that was torn in the middle looked like an honest gap, and its node vouched for entries that it lacked. Seeds 3231 and 5836. What follows damage is now dropped |
| it is enough that a seal stops each list of voters | a reader of the code found a lost commit. How far home has voted, and how far another site has, both carry across a revision. So an entry can be durable by the old list at home and the new one elsewhere, while the seal stops the old one elsewhere and the new one at home. Over 40,000 seeds had not found it. A seal now stops the same half of every list (b647abc) |
| an absent site can keep its seats for 30 s whatever else happens | with two other nodes unfit the council shrank, and the absent site then held three of seven seats, or one of three. The next restart waited for it: 3 in 400 chains of faults. It now loses its vote in that revision |
| a lane can start afresh at a revision | it left a gap, and mending that took a round trip. Lanes whose ends stay now go on |
| a council of nine elects as one of three does | after a power loss six members campaigned at once, and deposed each other for 25 s. Seed 23512, one in 40,000. Unequal timers and restarting them on a vote left duels of 2 s. Candidates are now ranked, by log and then by seat, and the lesser gives way |
| a member may tell a lagging leader of its own higher term | one with a stuck disk had a term that it could never save, and deposed every leader with it: a pause of 5.2 s, which the check found |
