# Peak on nine machines of four cores, for 0.3.0

## The questions

On one quiet machine of 32 cores, peak is [on target in three runs of three](../where-the-time-goes.md#the-same-on-one-machine), at 79 to 87 µs a commit and a p99 of 28 to 37 ms above the floor.
There the deciding thread always finds a free core, the nodes share one disk and one clock, and the disk has no room for an hour. So one machine cannot answer these:

1. Is peak on target on nine machines of four cores, with 60 million cards, TLS and wrong clocks? The last try committed about 130,000 a second. Since then such a node decides on one thread, at a higher priority.
2. Does `aged` stay so for 60 minutes, and has the failure of minute 25 gone?
3. What do faults cost there, when a machine really loses power or falls silent?
4. Is it held beside a stream, an archiver, a backup, a report and a rolling restart?
5. Do at most 144 cores hold 500,000 a second with 300 million cards, and what stops them?

Each cluster has three sites that are 70, 110 and 150 ms apart, and machines of their own for the clients. All traffic between machines goes through tunnels that run on the machines' own cores.

## Nine machines of four cores

All runs have 60 million cards, TLS and default settings, and clocks that we set up to 30 ms wrong either way. The hosts were busy. They took up to half of a machine's cores, and which machine changed from minute to minute.
After the second run we replaced two servers that had lost over 40% even when idle, and did without two of eight clients' machines for the same reason. Under load the tunnels added 4 ms to a round trip within a site, and 6 to 9 to a client's.

| commit | offered | result | the most that a host took | audit |
| --- | --- | --- | --- | --- |
| fa1dc259 | 150,000 for 60 s | **not held**: 110,000 to 145,000 a second, and requests failed | 51% | none |
| fa1dc259 | 100,000 for 40 s | **not held**: p99 up to 2.4 s at the site of the starved node | 49% | none |
| fa1dc259 | 100,000 for 40 s | p99 was 125 to 215 ms in the sampled seconds, and the median 32 ms above the floor | 22% | none |
| d3e81d2f, just restarted | 150,000 for 45 s | **not held**: 95,000 a second, since nine calls in ten missed a row. Requests failed | 52% | none |
| d3e81d2f, nearly warm | 130,000 for 100 s | **not held**: all were carried, with a p99 of 150 to 570 ms | 27% | none |
| d3e81d2f, in company | 100,000 for 335 s | **not held**; see below | not recorded | none |
| a trial that locked the deciding thread | 150,000 | **five adjudicators crashed in turn,** and commits stopped. The Go runtime forbids a coroutine on a thread that was locked after its creation | | passed, once they were started again |
| 41023f6d | 150,000 for 60 s | **not held**: 143,600 a second at 73 µs, and none failed. p99 was 10 s at east, where a node was fenced | 44% | passed |
| fd823ced, with a real-time deciding thread | 150,000 for 90 s | **not held**, but carried: 148,800 a second at 70 µs, with no refusal. p99 was 1.9 s at east, 1.0 at central and 0.34 at west | 30% | passed |
| the same, with 57,000 connections for 36,000 | 150,000 for 60 s | **not held**: 148,800 a second at 77 µs, and none failed. p99 was 7.4, 1.5 and 0.48 s | 29% | passed |
| 9e216ce4, without that policy again, on other machines | 150,000 for 90 s | **not held**: 123,400 a second at 80 µs, and **3.4% failed** | 32%, and 11% at the adjudicator | passed |

The run of 41023f6d, whose rates include the reads:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| central-1 | 31 | 8 | 4 | 30 | 3 | 1 | 22 | 1.7 | 88 |
| central-2 | 19 | 11 | 5 | 28 | 7 | 1 | 26 | 1.3 | 101 |
| central-3 | 17 | 11 | 4 | 26 | 9 | 2 | 29 | 1.1 | 96 |
| east-1 | 24 | 11 | 3 | 29 | 1 | 1 | 29 | 1.1 | 87 |
| east-2 | 21 | 11 | 4 | 30 | 1 | 1 | 31 | 1.1 | 92 |
| east-3 | 17 | 7 | 3 | 13 | 44 | 1 | 14 | 1.6 | 81 |
| west-1 | 14 | 8 | 5 | 21 | 28 | 2 | 20 | 1.2 | 96 |
| west-2 | 16 | 9 | 5 | 25 | 18 | 2 | 24 | 1.4 | 96 |
| west-3 | 13 | 7 | 4 | 23 | 14 | 2 | 37 | 0.7 | 83 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| central-1 | 18981 | 98 | 161725 | 70 | 157, 286 | 1.7, 15.7 | 115, 152 |
| central-2 | 19825 | 116 | 0 | 0 | 151, 288 | 1.7, 14.5 | 113, 144 |
| central-3 | 20430 | 56 | 0 | 0 | 148, 246 | 1.6, 13.5 | 110, 146 |
| east-1 | 30447 | 73 | 0 | 0 | 148, 296 | 1.0, 14.0 | 74, 111 |
| east-2 | 29516 | 120 | 0 | 0 | 151, 323 | 1.0, 14.3 | 66, 100 |
| east-3 | 8731 | 99 | 0 | 0 | 201, 389 | 6.1, 57.1 | 92, 180 |
| west-1 | 11064 | 68 | 0 | 0 | 215, 346 | 3.3, 29.7 | 112, 211 |
| west-2 | 10629 | 55 | 0 | 0 | 219, 411 | 2.4, 31.8 | 116, 199 |
| west-3 | 11393 | 57 | 0 | 0 | 213, 346 | 2.0, 23.7 | 110, 185 |

73 µs a commit: loop 11.1, client_write 6.9, adjudicator 5.4, send 5.2, receive 4.9, store_merge 4.5, sessions 3.9, other 3.8, client_read 3.8, heirs 3.6, scheduler 3.3, store_write 3.0, collector 2.9, apply 2.3, voters 2.0, frontier 1.6, gateway 1.5, store_read 1.0, control 0.7, verify 0.7, reactor 0.6, monitor 0.5, feeds 0.2, disk 0.0

**What they show.**
- **The deciding thread is full at about 162,000 calls a second,** and peak asks for 165,000. The tunnels take 30% of its machine.
- The adjudicator moved over a dozen times with no fault before 41023f6d, nearly always in an idle cluster, for half a second in which a host took its cores. Each move began the heirs' scans anew. Since then it has stayed throughout each run, but still moved three times while cards were loaded or audited.
- With fd823ced a call takes 4.6 to 5.3 µs, and the load is carried. Its real-time policy [can stall a node](../deciding-thread.md), so it was taken out, and no run of the release has carried peak on these machines.
  The waits are then those of full machines: a bare TCP handshake with a starved neighbour took 40 ms in the median.
- **The machines' own clocks drift.** One was 122 ms ahead, and was rightly fenced, in the run of 41023f6d and in the faults below. From fd823ced on, a small time service kept each within 40 ms.
- A cold adjudicator scanned a tenth as fast as its heirs, since two least shares were multiplied. That is mended too.
- A machine that loses half its cores to its host keeps its own clients waiting, whatever the others do. No size of cluster is on target then, unless clients leave that node.

### In company

A stream of `entries`, an archiver, a backup and a sum over all cards ran beside 100,000 a second. No request failed in the sampled seconds, and the adjudicator stayed.
- The stream's confirmed position was 0.3 to 1.7 s behind. Its reader confirms once a second, so the stream itself was under a second behind. The sum took 10.6 s.
- **While the backup copied 350,000 rows a second, a backlog of up to 15 s grew.** It drained in the minute after the backup's end.
- **The rolling restart was void.** Our script's test for a node's return never came true, so only one node restarted under load, and that ended the backup at 58%. The cluster never called itself healthy, since one node or another was always slow.

### Through faults

These struck one after another, at 100,000 a second for 390 s, with 41023f6d. Clients sent a request again after 200 ms. **No request of 39 million failed, and the audit passed.** The load was not held.
One of east's nodes was fenced for its clock at times, so east had less room than it should. We had aimed the second power loss at the adjudicator, but that had moved during the last audit.

| second | fault | the longest wait | held again after |
| --- | --- | --- | --- |
| 30 | a node at west loses power | 417 ms | 1 s |
| 45 | it returns | 568 ms | 20 s |
| 70 | an heir at home loses power | 439 ms | 4 s |
| 85 | it returns | 697 ms | 33 s |
| 125 | the adjudicator is silent | **4.3 s** | not before its return |
| 140 | it returns | **6.7 s** | 28 s |
| 175 | the adjudicator is stopped for 50 ms in every 150, for 15 s | 722 ms | 44 s |
| 220 | west is cut off | 1.2 s | 12 s |
| 240 | west returns | **8.2 s** | never |
| 275 | home is cut off | **6.0 s** | never |
| 300 | home returns | **21 s** | never |
| 345 | east is cut off | **14 s**, with a backlog from before | never |
| 365 | east returns | **16 s** | never |

Nearly all of the long waits were backlogs at the clients. In each span of 10 s the nodes themselves answered with a p99 under 500 ms, but for the five spans in which a site went or came.

On the last machines, 9e216ce4 took 60,000 a second through two real power losses, which drop all that is not synced. **The audit passed.**

| fault | what it cost |
| --- | --- |
| the adjudicator loses power, and returns after 15 s | longest waits of 805 and 992 ms |
| all nine lose power, and start after 4 s | commits began again after about 12 s. The backlog had not drained 35 s later, and 3% of the run's requests failed, all at west |

## The questions that those leave

Four cores leave no room for the tunnels, so they cannot show what an hour does, nor what size holds peak with slack. Nine machines of eight cores take the second question. Eighteen take the fifth.

## An hour on nine machines of eight cores

This was `aged` at 150,000 a second, with fd823ced, which has the real-time policy. Before it we replaced three machines that had lost over 40% to their hosts while cards were loaded.
**It was not held: 143,400 a second committed, and 4.3% of the requests failed,** 23 million in all. The median was 11 s at east, and 177 ms at the other sites. The audit passed, on 457 million entries, of which 418 million had been exported.

The first row includes a minute before the load. Peak with its reads is 165,000 a second.

| from minute | commits and reads a second | p99 at the nodes, ms | the most that a node trailed, ms | µs a commit | most runs in a store | most memory, MiB | all disks, MiB | % of east-1 that its host took |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 136603 | 283 | 228 | 98 | 38 | 5511 | 31865 | 6 |
| 5 | 163600 | 343 | 939 | 97 | 47 | 5684 | 42341 | 10 |
| 10 | 151245 | 774 | 9598 | 102 | 47 | 6010 | 44522 | 22 |
| 15 | 167492 | 485 | 1740 | 98 | 46 | 6436 | 47257 | 18 |
| 20 | 163936 | 341 | 425 | 99 | 47 | 6446 | 44984 | 11 |
| 25 | 143052 | 955 | 8958 | 108 | 44 | 6634 | 45525 | 38 |
| 30 | 148118 | 669 | 69811 | 107 | 47 | 6634 | 45163 | 46 |
| 35 | 149632 | 510 | 50305 | 104 | 47 | 6743 | 43434 | 41 |
| 40 | 148204 | 861 | 7735 | 103 | 45 | 7089 | 42218 | 40 |
| 45 | 151489 | 580 | 14115 | 103 | 48 | 6954 | 44727 | 32 |
| 50 | 164779 | 496 | 553 | 102 | 47 | 6184 | 43951 | 36 |
| 55 | 161288 | 262 | 342 | 103 | 46 | 6059 | 42357 | 9 |

- **Nothing grew with age.** From minute 10 on, a commit's CPU stayed within 98 to 108 µs, a store's runs within 44 to 48, and the disks within 41 to 46 GiB. The last five minutes had the lowest p99 of all.
- **The backlogs came with the hosts,** and the cluster had too little slack to work them off. In minute 25 three machines at once lost 43 to 61% of their cores. East-1 lost 30 to 55% for the next half hour, and trailed by up to 70 s. Its clients crowded into east's other nodes.
- That this too fell in minute 25, like [the earlier failure](machines.md#with-headroom-and-warm-heirs), may be chance: merges and runs show no step there. But the run cannot show that the earlier failure has gone.
- **We may have done some of this ourselves.** The spells of minutes 13 and 25 fell in the very minutes in which we loaded other clusters of the same pool.
- The adjudicator moved seven times.

## Eighteen machines of eight cores

These are of 34b19930, which has the real-time policy, with 300 million cards, which took 344 s to load. The default table of rows has room for half of them, so 53% of the calls missed a row. The hosts took up to 59% of a machine.

| offered | result | µs a commit | audit |
| --- | --- | --- | --- |
| 500,000 for 45 s | **not held**: about 185,000 a second, and the rest failed | 126 | none |
| 150,000 for 60 s | all committed, but **not held**: p99 was 253, 279 and 313 ms, and the longest wait 556 | 137 | passed |

**What stops it is the adjudicator.** Its four threads decided 199,000 calls a second at 11 µs each, and waited for the stores, while the other machines were up to two thirds idle. More machines add nothing.
Half a million needs owners of ranges on several machines, or a table that holds all cards on a machine of 16 cores or more. Neither has been tried.
