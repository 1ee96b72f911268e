# Full size, on separate machines

## With calls and ranges

One machine of 32 cores [nearly holds peak](../attempts-in-the-loop.md#peak-is-not-held), so no fault has been measured at peak since the commit path was rebuilt. That leaves questions for more machines:

1. Is the limit that one machine's cores, or a single thread?
2. With 60 million cards, TLS, default settings, clients on every node and wrong clocks, is peak on target on twelve servers? On how few cores a node? The aim is three, and it took eight before.
3. What does the loss of the adjudicator, of a store or of home cost at peak, against [the aims](../../docs/operate/failures.md)?

**The limit is the adjudicator's first thread. Peak was held on three cores a node while that thread's host was quiet, and not on eight while it was busy. No run was on target.
The load was not held again after any loss of the adjudicator's machine, even at 80,000 a second.**

All runs are of 17749985, on twelve servers of 8 cores (4 / 4 / 4, Zen 4) and eight generators of 5, with no delay to any site. None was chosen or replaced. Clocks were set up to 35 ms off either way.
The tunnels took about 1.5 cores of each server, outside any confinement and any figure here, and a machine lost up to 4 cores to its neighbours. The cards loaded in 50 to 78 s.
Waits are in ms, as east / central / west; the targets for p99 are 110 / 110 / 150. Each run was made once, and each that began passed its audit, [but for the last](#the-audit-that-failed). They are numbered in order.

### With no fault

| run | a second | cores a node | seconds | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 150,000 | 8 | 100, then stopped | 11,141 / 12,452 / 4,817 | never | 146 | **not held**: 121,000 a second, and 17% failed |
| 2 | 100,000 | 8 | 40 | 107 / 108 / 146 | 142 / 151 / 270 | 139 | held |
| 3 | 150,000, no clients at the adjudicator | 8 | | | | | never began: a generator was late |
| 4 | 100,000, hedged | 8 | 30, then stopped | 1,327 / 664 / 1,172 | 3,932 / 1,942 / 9,437 | 159 | **not held** |
| 9 | 180,000, `trials/adjudicator-knobs` | 8 | 120 | 119 / 121 / 149 | 885 / 200 / 196 | 113 | all committed, but **not held**: east-2 lost 3.3 cores for 14 s |
| 10 | 330,000, the same, given up after 1 s | 8 | 60 | | never | 125 | 230,000 a second, which is about all that its 48,000 connections allow |
| 11 | 150,000 | **3** | 40 | 106 / 106 / 139 | 142 / 145 / 173 | 95 | held |
| 12 | 150,000 | 4, with the two ranges of run 11 | 40 | 102 / 102 / 136 | 128 / 126 / 158 | 101 | held |
| 13 | 150,000, as run 1 | 8 | 230 | 108 / 108 / 140 | 151 / 141 / 169 | 109 | held; p99.9 182 / 160 / 189 |

### With faults

These have 48,000 connections and `--hedge 200ms`. The longest wait is of all clients.

| run | a second | fault | longest wait in the first two seconds | afterwards |
| --- | --- | --- | --- | --- |
| 5 | 80,000 | a store at east is silent for 10 s | 354 | as before from the next second |
| 5 | 80,000 | the adjudicator is silent; its heir has a full table of rows | 725 | **never held again** in 70 s, with a median near 600 |
| 6 | 80,000 | the adjudicator loses power | 885 | a second, needless hand-off after 470 ms, to a node with no rows. **Never held again** in 23 s, and waits of 12 s |
| 7 | 80,000 | home is cut off | | not judged: that cold adjudicator had **collapsed before the fault**. East worked off the backlog |
| 8 | 80,000, hedging only a node that is behind | silence, power loss, then home | 762, 673, not judged | **not held** by heirs with 57% and 21% of a full table. Waits reached 30 s, and **one request failed**. Held at east, and **lost again on going home** |
| 14 | 150,000 | a store at east is silent for 8 s | 552 | held again in 2 s, but the longest wait was **2,135**, which fits the generator's patience |
| 14 | 150,000 | the adjudicator loses power; its heir is full | 1,360 | **never held again** in 26 s. Waits reached 22 s, 3.2 million requests were copied, and none failed |
| 15 | 150,000, with a budget for hedging | home is cut off for 30 s; its heir is full | not judged: **not held before the fault**, as central-2 decided only 148,000 | east-1 decided **60,000 to 72,000** a second, and **10% failed**. It lost 0.7 cores to its neighbours, and refused 17,000 tries a second of its own clients |

### The audit that failed

Run 15's audit began as its generators ended. It found money and rides that did not add up, and said that accounts had been written meanwhile. They had: the generators ended by second 69, and central's
nodes counted 3,477 commits in second 72 and 24 in second 74. Those were most likely requests in doubt, which TCP delivered from connections that had been closed during the cut. A second audit of the same records, at rest, passed.
This build's audit did not yet read all in one snapshot.

### What stops peak, in order

1. **The adjudicator's first thread, whose speed follows its host.** In run 1 it was 99% busy, its five helpers 10 to 32%, and no other node used over 1.8 cores. It decided 87,000 to 146,000 a second in runs 1 and 4, and the same
   machine 180,000 or more in runs 9 and 10. A typed program took 4.7 µs a call in run 1, and 2.9 in run 9. Of its time in run 1, attempts took 24%, remembering 15, misses 9, and requests 9.
   For 24% it was on no processor. A trace shows it waiting for helpers for 8%, and for a processor for 4%. Those spent 1.3 cores on spinning.
2. **The adjudicator does not give up calls when it is full.** Its room stayed at 0.84 to 1 through the overloads of runs 1 to 7. `nextRoom` charges all the thread's overhead to the few requests, so they look dearer than calls.
   With the room forced to 0, the thread took 2.6 µs a commit, and was 46% busy at 180,000. That costs the cluster about 28 µs more for each commit, and east's median 15 ms or more.
   A rule that goes by the share of reruns is on the branch `pending/machines`. No server has run it.
3. **The table of rows is too small for 60 million cards** on a machine of 32 GiB. Its index is a power of two, and stops at 47 million rows with a quarter of its memory unused. So over a fifth of calls miss and wait for a store, and each new row evicts one.
4. **The median is 26 to 38 ms above the floor**, which leaves no room for a p99 within 40. At 864979d it was 17 to 22, with no TLS. At 80,000 it is still 22 to 34, so it is not only queueing.
   In run 2 the nodes saw 24 of it. We suspect the rounds of 4 ms each way, the groups of two entries, and the misses. None was timed apart.

In run 9, three ranges or a short spin did as well as six with a long one. One range was 10 to 60 ms slower.

### What makes a fault long, in order

The hand-off does not: from its start to a durable cut it took 76 to 81 ms, and 176 and 187 from home to east. What is long is the backlog. To clear 300 ms of it in 5 s, an heir must decide 6% more than is offered,
and full heirs decided from 60,000 to 179,000 a second. So the first two items above come first here too. Then:

1. **Hedging keeps a backlog alive.** In a backlog some requests overtake others at every node, so [the recipe](../hedging.md) copies them all. Run 5 copied 5.7 million requests, about all that followed its fault,
   and the adjudicator decided 96,000 to 123,000 a second for 80,000 offered. Copying only for a node that is behind still added a quarter (run 8). In run 14 the heir decided 169,000 to 179,000, and copies took all that it had to spare.
   A budget, also on `pending/machines`, kept copies to 3% in run 15, but that run cannot show whether it suffices.
2. **A cold heir is slow, and for minutes.** With under a quarter of its rows it decided 57,000 to 93,000 a second, and still offered nine tenths of its room. It gains 200,000 to 300,000 rows a second, so it is full after about three minutes.
3. **Heirs are often cold.** The standby is simply the first healthy voter. One that was judged slow for 1.4 s lost the role for good, and with it over 10 million rows. And the adjudicator goes home 13 to 15 s after home is back, however cold that is.
4. **A new adjudicator was taken for silent** while it worked off its backlog, once in five hand-offs within a site. A plain datagram between it and its standby took 53 ms in that second, and the timeout can be 30.
5. **Admission control refuses in the midst of recovery.** It began 8 s after the hand-off of run 5, and went back to recovering 2 s later. Meanwhile p99 rose from 750 to 1,800, and no more was committed.
   In run 14 it did the same after 8 s, and the adjudicator fell from 169,000 a second to about 134,000, where it stayed.
   In run 4 it held west to about a third of its load, after central had stopped refusing.

## With three voters a site

These runs are of `peak` at 150,000 a second with 60 million cards, which loaded in under a minute. Twelve servers of 8 cores (4 / 4 / 4), default settings, no TLS, and clients on
every node. Eight generators stood at their sites. The machines are [of the same kind](#the-machines) as below, but none was chosen or replaced, and clocks were as they came, up to 17 ms off.
Waits are in ms, as east / central / west. Each run was made once and passed its audit, and no request failed.

**With no fault, peak is held, but is on target at no site.** There were 24,000 connections.

| commit | seconds | p50 | p99 | p99.9 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 864979d | 180 | 92 / 92 / 127 | 130 / 123 / 160 | 229 / 177 / 270 | 168 | held |
| 16128fe | 90 | 95 / 93 / 129 | 198 / 141 / 174 | 322 / 163 / 200 | 169 | held |
| 4d04225, with one voter a site | 90 | 87 / 89 / 124 | 101 / 142 / 140 | 114 / 203 / 163 | 140 | held; on target but for central |

So on the same machines **a commit takes a fifth more CPU than at 4d04225**, and the median wait is 3 to 8 ms longer. One run each says less about p99: in 16128fe's, an east server lost 0.4 cores
to its neighbours, and in 4d04225's a central one did. Two more runs, one each of 4d04225 and 16128fe, have no result, as most generators started before the cards were loaded.

**With faults it is not held, because of a silent node at east.** One run of 864979d had six faults, 25 to 30 s apart, with 48,000 connections and `--hedge 200ms`.
Its p99 was 1,950 / 295 / 285. The longest wait is the [pause](../../docs/internals/benchmarks.md#rules-of-measurement). A second's p99 is of all a site's clients, those of the struck node too.

| fault | longest wait | worst second's p99 | |
| --- | --- | --- | --- |
| a store at east is cut off for 8 s | **7,648** | 4,293 / 537 / 565 | held again after 12 s |
| a voter at east is cut off for 8 s; it is a store too | **7,503** | 4,358 / 844 / 795 | replaced as a voter in about a second; held again after 12 s |
| a store at central is cut off for 8 s | 396 | 234 / 322 / 184 | one second was not held |
| the adjudicator's process is stopped for 8 s | 792 | 399 / 676 / 473 | the standby took over; one second was not held, and two more later |
| a voter at east is 60 ms slow for 15 s | 694 | 528 / 241 / 270 | replaced as a voter after 3 s |
| the adjudicator is 60 ms slow for 15 s | 457 | 342 / 330 / 338 | **its role did not move**, and central's p99 stayed near 300 |

Within two seconds of each silence at east, nodes at all three sites began to refuse requests with 53000, and went on until the lost one was back. The run had 1.2 million refusals.
Both times the adjudicator's node was the first to refuse. In the first, two east servers that we looked at used at most 4.9 of their 8 cores. [The journal](../late-stores.md) has the likely cause.

**The simulator** ran seeds 1,000,000 to 2,023,999 of 16128fe on such machines: 1,023,956 were clean, and **44 failed**.

| failure | seeds |
| --- | --- |
| a panic in `commitlog`, as it restores a log's past | 2016680 |
| a node does not serve or commit, 30 s after the faults have ended | 1373051, 1422764, 1600860, 1617556, 1958479 |
| with no fault, nothing ends for 5 s while a transaction waits | 20, such as 1006763 and 1045107 |
| with no fault, a transaction gets 40001 although it had waited for its turn | 18, such as 1002635 and 1096028 |

## With one voter a site

The rest of this page is of earlier versions.
[Ferrolink](../../docs/internals/workloads.md) with 60 million cards. Waits are in ms, as east / central / west; the floors are 70 / 70 / 110, so
the targets for p99 are 110 / 110 / 150. Every run passed its audit, but for those listed [at the end](#runs-without-a-result).
[The journal](../full-size.md) tells what these runs changed.

| aim | result | |
| --- | --- | --- |
| load the cards in 10 minutes | 33 to 49 s on twelve servers | met |
| 150,000 a second on target for 30 minutes | held, with no failure; p99 106 / 127 / 154. Later on target for 3 minutes, at 95 / 99 / 136 | **missed** |
| memory level | 1.9 to 2.2 GiB a node from the 20th minute | met |
| at most 80 bytes an entry | 41 to 48 | met |
| on target on 48 cores | held in one run of two; the fewest on target were 96 | **missed** |
| a size that holds peak with a site down | 17 servers of 8 cores | met |
| 1.7 times the load on target for each doubling | on target on 3, 6 and 12: 55,000, 90,000 and 150,000, which is 1.64 and 1.67 times. On 24, no run was | **missed** |
| 400,000 a second on 24 servers | held for 3 minutes, with a p99 of 118 / 110 / 181; 520,000 was held for 40 s | held, **not on target** |
| the adjudicator's machine loses power: pause 2 s, held in 10 s, then on target | pause 2.1 and 3.6 s; held again after 40 and 50 s; near the target in most seconds | **missed** |
| another machine loses power: the same | pause 0.9 s; held again after 43 and 50 s; near the target in most seconds | pause met, **the rest missed** |
| a site is cut off: pause 3 s, near the new floor in 10 s | pause 2.6 s at west, and at most 3.1 at east. Without central, held again after 24 s, 60 over the floor. Without east, after 23 s, 75 over | pause **not shown**, the rest **missed** |
| all lose power: commits in 60 s, nothing lost | 11 s after the power came back, and nothing | met |
| an empty machine catches up in 10 minutes, with the load held | 55 and 57 s; p99 passed 300 ms in 2 and 9 of those seconds | time met, **held partly** |
| a wrong clock or a slow disk: held in 10 s | the adjudicator's disk: 5 s. Clocks: 17 and 37 s | disk met, **clocks missed** |
| add, drain and remove: no error, load held | no error; p99 142 / 143 / 189 | met |
| clients' histories keep the promises | no wrong answer in seven checks. **One failed**, on a pause of 2.107 s | **missed** |

## The machines

Virtual machines with 8 cores of AMD EPYC and 32 GiB, on shared hosts, with the round trips set on the network.

- **Their packets went through tunnels in user space.** That took about 1.4 cores of each server, which no CPU figure here counts, and
  added 1 to 3 ms to each hop. Single paths stalled for up to a second, seldom in some minutes and often in others.
- Processors differed by up to a factor of two, and a machine lost between nothing and two cores to its neighbours, which changed by the minute.
  We dropped the worst that we found, so these are chosen machines. Up to four deployments ran at once.
- Clocks were set up to 36 ms off either way. They drifted, and were stepped back before each run, and every two minutes in the long one.
- `fsync` took under a millisecond, and there was no TLS.
- `cache_mib = 1024` and one adjudicator. `net.ipv4.tcp_wmem` and `tcp_rmem` went up to 32 MiB, and the congestion control was cubic.
- Generators had 6 to 30 machines of their own, with no delay to any site.
- **With twelve servers or more, central's first node was given no clients**, and so adjudicated. With 17 and 24, nor was east's first.

Each run names its commit; 3fefd4c is the last with one voter a site. Most were made once, and the machines changed more between runs than the code did.

```
tidewater node --cluster cluster.toml --name east-1 --data data --insecure       # on each server
tidewater workload init --url "$URLS" --cards 60000000
tidewater workload run --url "$URLS" --metrics "$METRICS" --rate 150000 --connections 22000 --warmup 10s --duration 30m \
    --seed "$START" --start-at "$START" --stay --site east --part 1/4 --record east-1.record      # on each generator
tidewater workload audit --url "$URLS" --json *.record > result.json
go run -C bench/plot .
```

In fault runs every generator sent for all sites, without `--stay` and `--site`. Each file in [`data`](../../bench/data) has its run's rate, connections
and seed. We added the commit, and took out addresses and unused series.

## Loading

Twelve servers took 33 to 49 s, 17 took 29 to 37 s, and 24 took 26 s. Six took 55 and 61 s, and three 104 s. PostgreSQL took 144 s.

## Thirty minutes at peak

![thirty minutes](../../bench/plots/peak-for-30-minutes.png)

Twelve servers (5 / 4 / 3), 22,000 connections, 8054d40, [one run](../../bench/data/seconds/peak-for-30-minutes.json). **Held, but on target only at east.** All 270 million requests succeeded.

| | p50 | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- |
| east | 90 | 106 | 128 | 1,093 |
| central | 92 | **127** | 162 | 455 |
| west | 132 | **154** | 234 | 658 |

The misses rose and fell with the time that one machine in each of those sites lost to its neighbours:

| minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds in which central missed | 88 | 148 | 266 | 92 | 65 | 24 |
| % of a core that central-2 lost | 19 | 48 | 122 | 33 | 23 | 6 |
| seconds in which west missed | 52 | 88 | 115 | 195 | 143 | 43 |
| % of a core that west-2 lost | 21 | 22 | 37 | 54 | 56 | 41 |
| MiB of memory at the end, on the largest node | 1,877 | 2,055 | 2,235 | 2,276 | 2,278 | 2,290 |

Minutes later the same machines were on target for three minutes, with 11 ms or more to spare (3fefd4c, below). Some site's p99 passed 300 ms in
five seconds. In all five, plain datagrams between the machines were over 150 ms late too, which they were in nine seconds of the run.

A commit took 171 µs of CPU, which is 26 cores in all, and 1.8 attempts. For 244 million entries the disks grew by 48 bytes each at east, 45
at central and 41 at west. Each site's commit log stayed at its limit of 1 GiB.

## Fewer cores

At 150,000 a second. For 48 cores, twelve servers were confined by `taskset` to four each; the tunnels could still use the others.

| cores | a second | seconds | commit | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48, as 6 machines | [150,000](../../bench/data/load/machines-peak/Tidewater_on_6/150000-c.json) | 60 | 3fefd4c | 114 / 103 / 128 | 340 / 154 / 160 | 131 | not held |
| 48 | [150,000](../../bench/data/machines/48-cores-a.json) | 180 | 3fefd4c | 89 / 90 / 125 | 110 / 196 / 762 | 122 | not held |
| 48 | [150,000](../../bench/data/machines/48-cores-b.json) | 180 | 3fefd4c | 86 / 88 / 128 | 137 / 108 / 143 | 122 | held |
| 72, as 9 machines | [150,000](../../bench/data/machines/72-cores.json) | 180 | 3fefd4c | 88 / 88 / 126 | 171 / 293 / 1,384 | 119 | not held |
| 96 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_12/150000-b.json) | 180 | 3fefd4c | 86 / 86 / 126 | 95 / 99 / 136 | 136 | **on target** |

So **the fewest that we saw on target were 96**, and six machines are too few. The other three runs met a time of many stalls between generators and
servers. Their median second had a p99 of at most 101 / 103 / 139, so we think that 48 cores would do on a steadier network, but have not shown it.
An [earlier commit](#earlier-rounds) was on target on 48 for two minutes.

**We recommend 17 servers of 8 cores**: seven at east, six at central and four at west, with one at east and two at central that get no
clients. That size held peak with central down and with east down. Fifteen (7 / 5 / 3) did too, with west near 300 ms.

## More servers

![wait against load](../../bench/plots/machines-peak.png)

| servers | a second | seconds | commit | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | [45,000](../../bench/data/load/machines-peak/Tidewater_on_3/45000.json) | 180 | c72bb15 | 82 / 81 / 121 | 95 / 93 / 130 | 146 | **on target** |
| 3 | [55,000](../../bench/data/load/machines-peak/Tidewater_on_3/55000.json) | 180 | c72bb15 | 83 / 83 / 123 | 97 / 97 / 136 | 147 | **on target** |
| 3 | [80,000](../../bench/data/load/machines-peak/Tidewater_on_3/80000.json) | 40 | c72bb15 | 97 / 97 / 133 | 179 / 178 / 195 | 168 | held |
| 6 | [80,000](../../bench/data/load/machines-peak/Tidewater_on_6/80000.json) | 180 | c72bb15 | 86 / 86 / 126 | 99 / 97 / 152 | 137 | held |
| 6 | [90,000](../../bench/data/load/machines-peak/Tidewater_on_6/90000-a.json) | 180 | c72bb15 | 88 / 86 / 127 | 108 / 104 / 234 | 141 | held |
| 6 | [90,000](../../bench/data/load/machines-peak/Tidewater_on_6/90000-b.json) | 180 | 3fefd4c | 87 / 86 / 124 | 100 / 99 / 134 | 123 | **on target** |
| 6 | [105,000](../../bench/data/load/machines-peak/Tidewater_on_6/105000.json) | 180 | 3fefd4c | 88 / 87 / 124 | 121 / 101 / 136 | 125 | held |
| 6 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_6/150000-a.json) | 60 | c72bb15 | 106 / 98 / 131 | 179 / 140 / 532 | 133 | not held |
| 6 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_6/150000-b.json) | 60 | c72bb15 | 125 / 106 / 131 | 676 / 162 / 168 | 135 | not held |
| 6 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_6/150000-c.json) | 60 | 3fefd4c | 114 / 103 / 128 | 340 / 154 / 160 | 131 | not held |
| 12 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_12/150000-a.json) | 60 | d4afa61 | 91 / 94 / 130 | 104 / 108 / 143 | 165 | **on target** |
| 12 | [150,000](../../bench/data/load/machines-peak/Tidewater_on_12/150000-b.json) | 180 | 3fefd4c | 86 / 86 / 126 | 95 / 99 / 136 | 136 | **on target** |
| 12 | [190,000](../../bench/data/load/machines-peak/Tidewater_on_12/190000.json) | 180 | 3fefd4c | 88 / 88 / 130 | 1,483 / 131 / 803 | 114 | not held |
| 12 | [280,000](../../bench/data/load/machines-peak/Tidewater_on_12/280000.json) | 40 | 3fefd4c | 93 / 98 / 138 | 113 / 162 / 195 | 129 | held |
| 24 | [320,000](../../bench/data/load/machines-peak/Tidewater_on_24/320000.json) | 180 | 3fefd4c | 89 / 90 / 128 | 188 / 110 / 268 | 123 | held |
| 24 | [400,000](../../bench/data/load/machines-peak/Tidewater_on_24/400000.json) | 180 | 3fefd4c | 93 / 92 / 142 | 118 / 110 / 181 | 124 | held |
| 24 | [520,000](../../bench/data/load/machines-peak/Tidewater_on_24/520000.json) | 40 | 3fefd4c | 103 / 104 / 143 | 238 / 243 / 250 | 117 | held |

On target for three minutes: 55,000 a second on three servers, 90,000 on six (once in two runs) and 150,000 on twelve. Those are the highest that passed, and not limits that we
closed in on. The next steps up, 105,000 on six and 190,000 on twelve, and 320,000 on 24, were on target in their median second, and missed through stalls
of up to a second, mostly between generators and servers. With few spare connections, the queue that such a stall leaves in a generator is slow to drain. The runs on six at 80,000 and the
first at 90,000 had a west machine that stalled, which we then replaced. The 24 were 10 / 9 / 5 at 400,000, and 10 / 8 / 6 otherwise.

| servers | most held | what limits them |
| --- | --- | --- |
| 3 | 80,000, the most tried | The packets of east's one machine. A request is up to four of them, and the tunnel is one thread. Cores were to spare. |
| 6 | 105,000 | The same at east's two, which did not hold 37,000 requests a second each. |
| 12 | 280,000, the most tried | The same at central's three serving machines, where the tunnel began to drop packets. |
| 24 | 520,000, the most tried | At 400,000, west's five machines. At 520,000, the adjudicator: every node's wait for an outcome had grown by about 14 ms, and a few requests were refused. Its one thread was 92% busy. |

A million a second would take about 45 such servers for the clients, and an adjudicator twice as fast. More adjudicators do not give that;
[the journal](../one-adjudicator.md#what-a-million-a-second-would-take) says what might.

## Faults at peak

The recommended 17 servers, 150,000 a second, 72,000 connections. With central down, east's 114,000 requests a second wait 170 ms each, so
48,000 connections would hardly do. A machine that loses power is first cut off, so that it falls silent, and its unsynced writes are dropped.
A load is "held again" from the last second in which some site's p99 was 300 ms or more, up to the next event in the file's name
([rule 7](../../docs/internals/benchmarks.md#rules-of-measurement)). The backlog is gone much sooner, with the first second that is held. But each later change of epoch, and each stall of
the network, costs a second or two with a p99 of 300 to 1,500 ms, and the data cannot tell which of those the fault caused.

### Machines

![two machines lose power](../../bench/plots/two-machines-lose-power.png)

The adjudicator's machine loses power at about 20 s, and is started again at 90. An east machine loses power at about 130 s, and a new, empty one takes its name at 195.

| | central's nodes without clients | the adjudicator: pause, and as the check saw it | backlog gone; held again | the east machine: its own clients' wait; held again | the empty one caught up in |
| --- | --- | --- | --- | --- | --- |
| [51841bd](../../bench/plots/two-machines-lose-power.png) | 2 | 3.6 s; **2.107 s** | 6 s; 50 s | 2.4 s; 50 s | 57 s |
| [8054d40](../../bench/plots/two-machines-lose-power-with-no-spare.png) | 1 | 2.1 s; 1.872 s | 6 s; 40 s | 2.4 s; 43 s | 55 s, the last 9 without load |
| [bdc8973](../../bench/plots/two-machines-lose-power-first-try.png) | 1 | 2.4 s; no check | 5 s; 32 s | 2.4 s; 33 s | not timed |

Noticing takes 0.75 s, and sealing the log 0.6 to 0.9 s. The 3.6 s were at one node, and most had 1.8 to 2.3. Of the 2.4 s that a lost
machine's clients wait, 2 are their own patience; the check's pause at the other nodes was 0.9 s (8054d40). Until the repair, a site that lacks a store borrows rows, and its p99 is about 175.
Afterwards p99 by the second was mostly 100 to 120 at east and central if the new adjudicator had no clients, and 120 to 190 if it had. Neither is on target.

### Sites

![central and east are cut off](../../bench/plots/central-and-east-are-cut-off.png)

Central is cut off at 20 s and east later, each for 25 to 45 s. We did not destroy a site here.

| | servers | pause at west; at most, at east | without central: backlog gone, held again; p99 at east / west | without east: the same; p99 at central / west |
| --- | --- | --- | --- | --- |
| [d4afa61](../../bench/plots/central-and-east-are-cut-off.png) | 17 | 2.6 s; 3.1 s | 14 s, 24 s; about 210 / 195 | 6 s, 23 s; about 185 / 160 |
| [7f44ec1](../../bench/plots/central-and-east-are-cut-off-second-try.png) | 17 | 3.5 s; 3.8 s | both 43 s, as a node with clients adjudicated | 6 s, 23 s; about 175 / 165 |
| [e05fb8d](../../bench/plots/central-and-east-are-cut-off-first-try.png) | 15 | 2.4 s; 6.0 s | 18 s, 31 s; about 225 / 235 | 16 s, 24 s, as the cut ended; about 245 / 290 |

These runs kept one longest wait for each node, and every node but west's was itself cut off at some time. So for east, the pause of central's cut cannot be
told from the waits of its own, and for central nothing is known. The requests that left central waited up to 5.2, 5.9 and 3.9 s in all.

The new floors are 150 without central, and 110 without east. The lost site's clients move only after their 2 s of patience, which without central
starts once the pause is over. The backlog then drains at 180,000 a second, with all of east's connections busy. After that each serving
machine at east has 19,000 requests a second, a few thousand more than it can take on target.

### The others

**Every machine loses power** ([plot](../../bench/plots/all-machines-lose-power.png); c72bb15). All were cut off from each other at 20 s, lost their power in turn, and were started at 32 s. Commits
resumed 11 s later, and the backlog was gone after another 26. The audit found all that was acknowledged. 4.1% of the run's requests failed, as the
generators give up after 30 s, and queue no more than 20 s of traffic.

**A disk turns slow, and clocks step** ([plot](../../bench/plots/slow-disk-and-wrong-clocks.png); 8054d40).

| at | fault | then |
| --- | --- | --- |
| 20 s | the adjudicator's disk is cut to 20 operations a second | its role moves; the longest wait was 2.0 s, and the load was held in 5 s |
| 75 s | the new adjudicator's clock goes back 5 s | it is fenced and its role moves; the backlog was gone in 3 s, and the load held again after 17 |
| 125 s | an east node's clock goes on 5 s | it is fenced and its clients move; p99 stayed under 300 ms for 15 s, but passed it in three later seconds, the last after 37 |

**A machine joins each site** at 20 s, by `tidewater member add` ([plot](../../bench/plots/machines-added-and-removed.png); c72bb15). They had their shares after 29, 38 and 51 s. East's, which had no clients, was
then drained in 14 s, and removed. No client saw an error, and the longest wait was 645 ms. The run was held, with a p99 of 142 / 143 / 189.

### Histories

```
tidewater check --dir DIR --faults none --no-feed --clients 6 --duration 165s --outside lost,central,$TIME,62s --outside …
```

`DIR/lab.json` lists each node's `name`, `site` and `sql` URL. The check ran beside peak in the runs above, but for the first try of each table. It did not judge the change feed.

| faults | commit | transactions | verdict on 24 promises |
| --- | --- | --- | --- |
| two sites | 7f44ec1 | 24,442 | kept; pauses of 2.291 and 0.904 s |
| two sites | d4afa61 | 26,220 | kept; pauses of 1.988 and 0.939 s |
| two machines | 8054d40 | 44,151 | kept; pauses of 1.872 and 0.863 s |
| disk and clocks | 8054d40 | 38,101 | kept |
| all machines | c72bb15 | 19,476 | kept |
| joining and leaving | c72bb15 | 39,059 | kept |
| two machines | 51841bd | | **failed**: the adjudicator's loss paused the others for 2.107 s, against 2 s. Nothing else was broken |

## Beside PostgreSQL 15

These runs are of 0930668 and before; three servers have since held 80,000. Three machines of the same size, started by [`bench/postgres`](../../bench/postgres): the primary at central, and a commit waits for either standby.
All clients use the primary, so east's and west's generators ran at their own sites, on the standbys' machines, with `--site`.

| on three machines | PostgreSQL | Tidewater |
| --- | --- | --- |
| p50 at 200 a second | 142 / 73 / 183 | 74 / 74 / 115 |
| p99 at 200 a second | 230 / 165 / 274 | 78 / 78 / 119 |
| most `peak` held | 200 | 75,000, the most tried |
| most `uniform` held | 7,000 | 60,000, the most tried |
| µs of CPU a commit, `uniform` at 7,000 | 704 | 296 |

PostgreSQL keeps a row's lock until a standby has answered, so a hot account takes about 14 commits a second. On `uniform` it needs a
process for each request in flight; we gave it up to 2,400, and tried no pooler.

| workload | a second | seconds | commit | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | [100](../../bench/data/load/machines-peak/PostgreSQL_on_3/100.json) | 60 | – | 143 / 74 / 183 | 200 / 115 / 224 | 1,901 | held |
| peak | [200](../../bench/data/load/machines-peak/PostgreSQL_on_3/200-a.json) | 30 | – | 143 / 74 / 183 | 236 / 150 / 297 | 1,750 | held |
| peak | [200](../../bench/data/load/machines-peak/PostgreSQL_on_3/200-b.json) | 60 | – | 142 / 73 / 183 | 230 / 165 / 274 | 1,683 | held |
| peak | [300](../../bench/data/load/machines-peak/PostgreSQL_on_3/300.json) | 60 | – | 142 / 73 / 183 | 346 / 322 / 387 | 1,603 | not held |
| peak | [400](../../bench/data/load/machines-peak/PostgreSQL_on_3/400.json) | 60 | – | 142 / 73 / 182 | 11,928 / 9,503 / 9,699 | 1,639 | not held |
| peak | [500](../../bench/data/load/machines-peak/PostgreSQL_on_3/500.json) | 30 | – | 142 / 73 / 182 | 16,908 / 15,729 / 14,090 | 1,829 | not held |
| uniform | [3,000](../../bench/data/load/machines-uniform/PostgreSQL_on_3/3000.json) | 40 | – | 142 / 73 / 182 | 635 / 115 / 224 | 872 | not held |
| uniform | [5,000](../../bench/data/load/machines-uniform/PostgreSQL_on_3/5000.json) | 40 | – | 144 / 75 / 185 | 199 / 120 / 234 | 802 | held |
| uniform | [7,000](../../bench/data/load/machines-uniform/PostgreSQL_on_3/7000.json) | 40 | – | 150 / 80 / 190 | 205 / 138 / 246 | 704 | held |
| uniform | [9,000](../../bench/data/load/machines-uniform/PostgreSQL_on_3/9000.json) | 40 | – | 15,270 / 5,866 / 8,585 | 23,462 / 6,455 / 14,090 | 591 | not held |
| uniform | [10,000](../../bench/data/load/machines-uniform/PostgreSQL_on_3/10000.json) | 40 | – | 17,433 / 7,864 / 10,617 | 20,316 / 8,651 / 13,107 | 521 | not held |
| uniform, Tidewater | [7,000](../../bench/data/load/machines-uniform/Tidewater_on_3/7000.json) | 40 | 0930668 | 77 / 77 / 117 | 81 / 81 / 121 | 296 | **on target** |
| uniform, Tidewater | [60,000](../../bench/data/load/machines-uniform/Tidewater_on_3/60000.json) | 40 | 0930668 | 86 / 87 / 124 | 169 / 179 / 215 | 231 | held |

![uniform](../../bench/plots/machines-uniform.png)

## Trials

Twelve servers and 30,000 connections, with generators that sent for all sites, unless it says otherwise. "By site" is as in the commands above, on 21,000 or 22,000 connections.
A `+` marks a build with timers or constants changed for the trial.

| trial | a second | seconds | commit | p50 | p99 | µs of CPU | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at the start | [150,000](../../bench/data/machines/trials/a1.json) | 40 | fe591f3 | 98 / 102 / 129 | 130 / 132 / 150 | 184 | held |
| cubic for clients too | [150,000](../../bench/data/machines/trials/a2.json) | 40 | fe591f3 | 96 / 101 / 131 | 114 / 135 / 158 | 178 | held |
| overload, with `--drop-refused` | [260,000](../../bench/data/machines/trials/a3.json) | 30 | fe591f3 | 684 / 1,483 / 211 | never / never / never | 148 | not held |
| amendments and compression | [150,000](../../bench/data/machines/trials/a4.json) | 60 | f7fe43b | 95 / 101 / 129 | 118 / 123 / 144 | 165 | held |
| amendments and compression | [260,000](../../bench/data/machines/trials/a5.json) | 30 | f7fe43b | 115 / 131 / 145 | 219 / 248 / 231 | 149 | held |
| amendments and compression | [150,000](../../bench/data/machines/trials/a6.json) | 150 | f7fe43b | 95 / 100 / 132 | 122 / 130 / 153 | 166 | held |
| amendments and compression | [150,000](../../bench/data/machines/trials/a7.json) | 20 | f7fe43b | 102 / 104 / 132 | 130 / 134 / 153 | 184 | held |
| by site | [150,000](../../bench/data/machines/trials/a8.json) | 20 | f7fe43b | 96 / 98 / 130 | 118 / 121 / 145 | 197 | held |
| rounds of 1 ms + | [150,000](../../bench/data/machines/trials/a12.json) | 20 | d2ee35d | 102 / 104 / 131 | 124 / 133 / 150 | 188 | held |
| rounds of 3 ms + | [150,000](../../bench/data/machines/trials/a13.json) | 20 | d2ee35d | 102 / 109 / 133 | 126 / 154 / 150 | 185 | held |
| rounds of 1 ms, entries each 2 + | [150,000](../../bench/data/machines/trials/a14.json) | 20 | d2ee35d | 98 / 101 / 134 | 119 / 141 / 166 | 191 | held |
| two round trips to the stores + | [150,000](../../bench/data/machines/trials/a15.json) | 20 | e05fb8d | 101 / 109 / 134 | 125 / 150 / 153 | 182 | held |
| the same on four cores each + | [150,000](../../bench/data/machines/trials/a16.json) | 20 | e05fb8d | 110 / 121 / 142 | 167 / 216 / 196 | 168 | held |
| one round trip + | [150,000](../../bench/data/machines/trials/a17.json) | 20 | 17049ba | 101 / 111 / 132 | 121 / 142 / 148 | 202 | held |
| 22 servers of 4 cores | [150,000](../../bench/data/machines/trials/b1.json) | 40 | e62969d | 504 / 2,196 / 246 | 1,212 / 3,097 / 647 | 157 | not held |
| 22 servers of 4 cores | [150,000](../../bench/data/machines/trials/b2.json) | 25 | e62969d | 557 / 700 / 872 | 1,663 / 2,343 / 12,976 | 171 | not held |
| and two more, of 8 | [150,000](../../bench/data/machines/trials/b3.json) | 25 | 322075e | 114 / 112 / 181 | 167 / 163 / 332 | 195 | not held |
| 15 servers | [150,000](../../bench/data/machines/trials/b4.json) | 20 | e05fb8d | 98 / 104 / 146 | 133 / 142 / 205 | 190 | held |
| chosen machines | [150,000](../../bench/data/machines/trials/c2.json) | 40 | 285bae7 | 100 / 102 / 130 | 123 / 123 / 222 | 158 | held |
| and by site | [150,000](../../bench/data/machines/trials/c1.json) | 40 | 285bae7 | 94 / 93 / 129 | 111 / 107 / 140 | 160 | held |
| by site + | [150,000](../../bench/data/machines/trials/c3.json) | 25 | bdc8973 | 92 / 91 / 130 | 109 / 102 / 140 | 171 | **on target** |
| by site + | [150,000](../../bench/data/machines/trials/c5.json) | 25 | bdc8973 | 92 / 95 / 130 | 105 / 111 / 141 | 179 | held |
| by site + | [150,000](../../bench/data/machines/trials/c7.json) | 25 | bdc8973 | 91 / 94 / 132 | 106 / 110 / 145 | 185 | held |
| and rounds of 1.5 ms, entries each 2 + | [150,000](../../bench/data/machines/trials/c4.json) | 25 | bdc8973 | 92 / 92 / 126 | 116 / 121 / 240 | 188 | held |
| and rounds of 1.5 ms, entries each 2 + | [150,000](../../bench/data/machines/trials/c6.json) | 25 | bdc8973 | 90 / 94 / 128 | 113 / 112 / 141 | 196 | held |
| and rounds of 1.5 ms, entries each 2 + | [150,000](../../bench/data/machines/trials/c8.json) | 25 | bdc8973 | 91 / 91 / 128 | 113 / 108 / 146 | 194 | held |
| by site, clients on the adjudicator | [150,000](../../bench/data/machines/trials/c9.json) | 30 | 7f44ec1 | 92 / 93 / 132 | 113 / 115 / 152 | 166 | held |
| and `GOGC=1000` | [150,000](../../bench/data/machines/trials/c10.json) | 30 | 7f44ec1 | 100 / 101 / 137 | 184 / 369 / 210 | 178 | not held |
| and then no clients on it | [150,000](../../bench/data/machines/trials/c11.json) | 30 | 7f44ec1 | 91 / 95 / 130 | 108 / 117 / 144 | 171 | held |

## Earlier rounds

Their data are in [`data/machines/earlier`](../../bench/data/machines/earlier), and this page as of 9c0589d tells of each.

| | commit | result |
| --- | --- | --- |
| 30 minutes on twelve servers | 79d9dd6 | held; p50 87 / 88 / 124, p99 154 / 162 / 148, p99.9 733 / 905 / 696 |
| 48 cores, twice, and 36 | 6745253 | on target for 2 minutes at 107 / 102 / 136; then held; and held |
| most held on 3, 6, 12 and 24 servers | several | 75,000, 120,000, 200,000 and 150,000 |
| the adjudicator loses power | 79d9dd6, 56565b9 | never recovered; then a pause of 2.4 s |
| central is cut off, on twelve servers | 0930668 | peak was not held |
| a slow disk; joining and leaving | 56565b9 | held in 14 s; east's p99 was 322 |
| a check beside 30,000 a second | 56565b9 | failed, on a pause of 2.031 s |

## Runs without a result

- One trial's servers were restarted by mistake while it ran.
- Four runs on three servers never began, or only in part: a machine did not come up, and then generators were late for their start.
- One fault run never began, since two clocks had drifted out of bounds, and their nodes were rightly fenced.
- The check in the first try with two machines judged nothing, as we had left a node out of its list.
- Earlier rounds: two runs were stopped before their audits, and in one we erased three nodes by mistake. Several of PostgreSQL's failed theirs or were stopped,
  because we let two overlap, and one failed by 420 cents, most likely as a request that had been given up committed during the audit.

## With headroom and warm heirs

A full adjudicator now gives up calls, and its heirs keep their rows. A lab cannot hold peak with 60 million cards, so it cannot show whether that is enough. The questions, for the same twelve servers:

1. On three cores a node, is peak held again after the adjudicator's machine, or its site, is lost? How soon?
2. How far above the floor is the median now, and is p99 on target?
3. Do waits, memory and disk stay level for 30 minutes?
4. Is peak held beside a backup, an archiver, a stream, a report and a rolling upgrade?
5. Is it held with 300 million cards, whose rows do not fit in the adjudicator's memory? Are 500,000 a second held on at most 144 cores?

**No run was held over its whole length.** In most seconds peak is committed with a p99 under 300 ms, but a slow machine or a hand-off starts a backlog of seconds. Unlike before, backlogs mostly drain.

Two or three clusters ran at once, each as above, so they may have been each other's neighbours. In runs 16 to 18 a server lost from 0.1 to 3.9 of its 8 cores to its host; we did not read that for the rest. No machine was chosen or replaced.
Runs 16 to 18 are of 1e1875a3, and the others of 16c72d4c. Each was made once, at 150,000 a second, with 60 million cards unless it says otherwise. Runs 16, 20 and 21 hedged after 200 ms.

| run | cores a node | what | result | audit |
| --- | --- | --- | --- | --- |
| 16 | 3 | 400 s; central-1, which had the adjudicator, loses power at 315 | behind by 6 s before the fault, and 14 s after it; some requests failed | none: our script copied a record before it was whole |
| 17 | 3 | 60 s | 143,000 a second, at 133 µs; p99 4,456 / 7,504 / 1,172 | passed |
| 18 | 8, with the two ranges of run 17 | 60 s | 107,000 a second, and 6.5% failed | passed |
| 19 | 3 | 30 minutes | p99 18,219 / 28,443 / 4,588, at 112 µs. **In the last five minutes 821,402 requests failed**, for a cause that we have not found. The first 25 minutes had 149,800 a second, and 0 failed. The median second had a p99 of 175, 201 and 220; in 34% of seconds a site's was over 300 | passed |
| 20 | 8 | 290 s, with the faults below | east was up to 27 s behind in the first minute, with no fault, and 4,335 requests failed; 123 µs | passed |
| 21 | 8 | 450 s, with the work below | p99 5,210 / 20,054 / 11,141, and 19,956 failed; 136 µs | passed |
| 22 | 8 | 300 million cards, loaded in 395 s; 90 s | none failed, at 159 µs; p50 129 / 138 / 153, p99 2,867 / 3,326 / 418 | passed |

A run of faults at 80,000 never began: our script emptied all disks, but not at the same moment, and the cluster then waited for them. We did not try 500,000 a second, since the adjudicator is full at less than half of that.

| fault in run 20 | longest wait of all clients | afterwards |
| --- | --- | --- |
| a store at east is silent for 8 s | 374 ms, from its second second; the first still had the earlier backlog | as before |
| a node at central loses power. The adjudicator had left it by itself, so **the loss of that role was not measured** | 434 ms | as before in 2 s |
| west is cut off for 15 s | 2.5 s, for the clients that moved | held by the other two sites |
| home is cut off for 30 s | 1.1 s at first, and later 15.7 | **not held**: the others fell behind by 3 to 6 s, and caught up only after home was back |

In run 21 an archiver kept all 67 million commits, and one `pg_recvlogical` had confirmed all but the last 0.2 to 5.7 s in the samples from second 144 on. A backup of 66 million rows took 172 s, and a report over 14 million entries 3.5 s.
Until the upgrade, the worst site's p99 was 169 ms in the median second, and over 300 in 42 of 273. The upgrade was to the same code under another release number. It went well at east. At central it moved the adjudicator twice in 41 s,
and a heir needs minutes to fill its table, so **the upgrade was not held**. West's turn came as the load ended.

We had guessed that giving up calls would leave the adjudicator's thread half idle. It does not: on these machines a plain request took about 4 µs of it.
Roles also move far too often here. Each cluster logged 230 to 330 revisions in eleven minutes, many for a node that was judged slow for about two seconds, and the adjudicator moved two or three times with no fault. We do not know which detector fires.
