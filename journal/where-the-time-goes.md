# Where the time goes, at full size

One machine of 32 cores does not hold `peak` on target, and its nine nodes share a disk, a kernel and their cores with the generator. So it cannot answer this:
on nine machines of four cores, with 60 million cards, do the machines compute, send, write or wait, and which of them is last, and why?

## The limit

A fare cannot be acknowledged before one round trip to the nearest other site, and a sync at each end: about 71 ms at east and central, and 111 at west.
Its CPU cannot be less than 30 to 40 µs, by what its parts take alone: a client's socket takes 17 and six stores 8 to 18. At 150,000 a second that is 5 or 6 of the 36 cores.

## How it is measured

Nine servers of 4 cores (AMD EPYC, shared hosts, as they came), and eight generators of 4 with no delay to any site. Round trips of 70, 110 and 150 ms, default settings, no TLS, and clocks as they came, up to 18 ms off.
`bench/machines` watches each server through the measured time. *Sending* and *for the disk* are the node's own samples in those stages, with the kernel's. *Other programs* is mostly the tunnel that carries these machines' packets in user space, which a real network does not have.
A service has no phases that end, so each node's typical request and slowest hundredth stand in for them. Each run was made once.

## 54cd292a

The cards loaded in 106 s. Both runs passed their audits.

| offered | committed | a request: p50, p99 at east | against the limit | µs a commit |
| --- | --- | --- | --- | --- |
| 150,000 a second for 90 s, on 30,000 connections | **31,700, and 77% failed** | over 30 s | | 346, or ten times the limit |
| 60,000 for 60 s, on 12,000 | 59,500, none failed, **not held** | 1,565 and 5,374 ms, of which 1,384 and 5,112 waiting for a connection | 142 ms at the node, or twice the limit | 205 |

At 150,000 a second:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 21 | 9 | 3 | 40 | 3 | 1 | 21 | 1.8 | 37 |
| east-2 | 20 | 9 | 3 | 39 | 2 | 2 | 23 | 1.7 | 39 |
| east-3 | 19 | 9 | 2 | 36 | 2 | 2 | 30 | 1.1 | 18 |
| central-1 | 21 | 9 | 4 | 35 | 7 | 2 | 22 | 1.9 | 38 |
| central-2 | 19 | 8 | 3 | 37 | 1 | 2 | 29 | 1.4 | 26 |
| central-3 | 28 | 8 | 3 | 37 | 7 | 2 | 14 | 2.4 | 36 |
| west-1 | 16 | 7 | 4 | 36 | 0 | 2 | 34 | 1.0 | 45 |
| west-2 | 17 | 7 | 2 | 36 | 1 | 2 | 35 | 1.0 | 19 |
| west-3 | 16 | 7 | 2 | 35 | 1 | 2 | 36 | 1.0 | 16 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 4346 | 16741 | 0 | 2 | 207, 569 | 2.9, 21.9 | 97, 176 |
| east-2 | 4481 | 16984 | 0 | 0 | 202, 551 | 3.0, 24.5 | 95, 244 |
| east-3 | 4710 | 17693 | 0 | 0 | 198, 561 | 2.6, 15.8 | 97, 174 |
| central-1 | 3289 | 12757 | 0 | 2 | 219, 614 | 4.4, 28.1 | 136, 215 |
| central-2 | 3593 | 13637 | 0 | 0 | 201, 597 | 3.0, 18.8 | 130, 328 |
| central-3 | 2852 | 11416 | 31157 | 821 | 226, 737 | 5.9, 48.3 | 149, 238 |
| west-1 | 2667 | 10024 | 0 | 0 | 222, 659 | 2.2, 13.0 | 106, 223 |
| west-2 | 2654 | 10002 | 0 | 0 | 223, 661 | 2.2, 14.5 | 108, 190 |
| west-3 | 2638 | 9990 | 0 | 0 | 225, 639 | 2.6, 14.5 | 109, 264 |

352 µs a commit: loop 77.6, store_read 38.0, client_write 33.6, send 25.1, scheduler 20.3, adjudicator 19.5, client_read 18.4, store_merge 17.0, receive 16.8, other 15.8, gateway 12.7, collector 8.9, disk 8.9, sessions 6.0, frontier 5.6, apply 5.5, heirs 4.3, store_write 4.0, reactor 3.8, control 3.8, voters 3.5, monitor 1.5, verify 1.3, feeds 0.5, spinning 0.0

At 60,000:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 27 | 7 | 3 | 26 | 0 | 2 | 31 | 1.0 | 32 |
| east-2 | 29 | 7 | 3 | 26 | 1 | 2 | 30 | 1.1 | 28 |
| east-3 | 25 | 7 | 3 | 23 | 1 | 3 | 38 | 0.8 | 29 |
| central-1 | 27 | 7 | 3 | 25 | 1 | 3 | 32 | 1.2 | 30 |
| central-2 | 36 | 6 | 3 | 27 | 1 | 2 | 23 | 1.6 | 33 |
| central-3 | 28 | 7 | 3 | 25 | 4 | 4 | 27 | 1.5 | 31 |
| west-1 | 18 | 6 | 3 | 30 | 0 | 3 | 38 | 0.8 | 31 |
| west-2 | 17 | 5 | 3 | 26 | 1 | 3 | 41 | 0.8 | 31 |
| west-3 | 19 | 5 | 3 | 29 | 2 | 3 | 37 | 0.9 | 29 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 9531 | 22 | 0 | 2 | 142, 297 | 2.0, 11.9 | 69, 100 |
| east-2 | 8937 | 25 | 0 | 0 | 148, 318 | 2.2, 14.1 | 71, 139 |
| east-3 | 9501 | 29 | 0 | 0 | 143, 300 | 2.2, 12.8 | 72, 94 |
| central-1 | 7373 | 31 | 10345 | 183 | 143, 307 | 2.3, 14.0 | 106, 152 |
| central-2 | 6988 | 27 | 51070 | 1179 | 148, 320 | 2.6, 16.0 | 110, 172 |
| central-3 | 6641 | 32 | 0 | 0 | 156, 323 | 3.6, 22.5 | 109, 152 |
| west-1 | 4051 | 15 | 0 | 0 | 166, 338 | 2.1, 7.9 | 87, 131 |
| west-2 | 4045 | 14 | 0 | 0 | 167, 337 | 1.8, 11.8 | 88, 139 |
| west-3 | 3942 | 14 | 0 | 0 | 169, 339 | 2.5, 11.5 | 88, 145 |

203 µs a commit: loop 37.3, store_read 32.1, adjudicator 15.0, send 14.1, scheduler 11.4, receive 10.8, other 8.5, collector 8.3, client_write 8.0, gateway 7.1, disk 7.0, heirs 5.9, apply 5.4, client_read 4.7, store_merge 4.6, frontier 4.2, sessions 3.7, store_write 3.5, verify 3.1, voters 2.8, reactor 2.3, control 1.9, monitor 0.7, feeds 0.3, spinning 0.0

**What it shows.**
- **No machine was full, and the cluster did a fifth of its job.** It refused four tries for each that it committed. Here a refusal's packets cost as much as a commit's, so repeated refusals took the cores that admission then found short.
- **Half of a request's wait came before the log.** At 60,000 the frontier trailed by what the links take, and a sync took 2 ms. Yet the median was 72 ms above the floor. Most requests were attempts that read cold stores (`loop` and `store_read`, 69 µs), since the table of rows was never warm for long.
- **The last machine was the adjudicator's,** by more work: the least idle, the slowest syncs and the longest waits. Its neighbours were only 10 to 25 ms ahead of it, so there is no long tail to spread. All mostly wait for each other.
- **The adjudicator moved eight times in ten minutes,** each time as slower than its neighbours, and each time to a colder table.

So the order of work is: refuse less and let requests wait unread; make every simple transaction a call; keep the role where it is; and only then count microseconds.

## With calls, flat programs and a window

The question for the same machines: with those three, and one pace, is peak held? If not, what is full?

Both runs are of 8b35d58f, on other machines than the first two, and passed their audits. The cards loaded in 121 s.

| offered | committed | a request: p50, p99 at east | against the limit | µs a commit |
| --- | --- | --- | --- | --- |
| 150,000 a second for 90 s | **50,700, and 58% failed** | over 30 s | | 196 |
| 60,000 for 60 s | 59,900, none failed; **not held**, by central's p99 of 313 | 129 and 289 ms | 1.8 times | 148 |

At 150,000 a second:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 16 | 11 | 2 | 43 | 2 | 1 | 25 | 1.2 | 36 |
| east-2 | 13 | 11 | 2 | 44 | 1 | 1 | 28 | 1.2 | 35 |
| east-3 | 15 | 11 | 3 | 42 | 3 | 1 | 25 | 1.4 | 40 |
| central-1 | 40 | 6 | 2 | 31 | 4 | 1 | 16 | 1.9 | 34 |
| central-2 | 15 | 11 | 2 | 41 | 2 | 1 | 28 | 1.6 | 34 |
| central-3 | 14 | 10 | 2 | 39 | 1 | 1 | 33 | 1.1 | 34 |
| west-1 | 13 | 9 | 2 | 42 | 2 | 1 | 31 | 1.1 | 36 |
| west-2 | 12 | 7 | 2 | 35 | 6 | 1 | 37 | 0.9 | 34 |
| west-3 | 11 | 7 | 2 | 37 | 4 | 1 | 38 | 0.8 | 34 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 6240 | 27711 | 0 | 46 | 193, 603 | 1.4, 14.0 | 77, 126 |
| east-2 | 5336 | 35411 | 0 | 0 | 182, 486 | 1.2, 11.8 | 75, 178 |
| east-3 | 5395 | 22736 | 0 | 0 | 220, 890 | 2.0, 15.9 | 80, 135 |
| central-1 | 9852 | 2968 | 55542 | 24114 | 284, 692 | 2.8, 24.2 | 119, 159 |
| central-2 | 3451 | 28709 | 0 | 60 | 192, 658 | 1.8, 15.8 | 111, 157 |
| central-3 | 5148 | 29954 | 0 | 60 | 186, 453 | 1.4, 13.3 | 114, 161 |
| west-1 | 5984 | 15762 | 0 | 0 | 221, 455 | 1.9, 15.1 | 95, 134 |
| west-2 | 7262 | 11316 | 0 | 0 | 224, 452 | 2.2, 16.3 | 97, 141 |
| west-3 | 6836 | 14256 | 0 | 0 | 217, 438 | 1.7, 11.3 | 92, 124 |

180 µs a commit: loop 33.4, client_write 28.2, adjudicator 15.9, client_read 14.9, scheduler 10.2, send 8.4, receive 8.4, other 8.2, store_read 8.0, heirs 5.6, store_merge 5.0, sessions 4.4, voters 4.4, store_write 3.7, gateway 3.6, frontier 3.5, collector 3.4, spinning 3.0, reactor 2.6, control 2.3, apply 1.3, verify 0.6, monitor 0.6, feeds 0.3

At 60,000:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 17 | 7 | 3 | 31 | 2 | 1 | 36 | 0.9 | 40 |
| east-2 | 22 | 6 | 2 | 30 | 1 | 1 | 34 | 1.0 | 42 |
| east-3 | 12 | 6 | 3 | 32 | 0 | 1 | 43 | 0.5 | 42 |
| central-1 | 17 | 8 | 3 | 28 | 10 | 2 | 30 | 1.2 | 40 |
| central-2 | 15 | 7 | 3 | 28 | 2 | 1 | 42 | 0.8 | 41 |
| central-3 | 40 | 5 | 2 | 31 | 3 | 0 | 17 | 1.7 | 43 |
| west-1 | 9 | 4 | 3 | 27 | 0 | 1 | 52 | 0.2 | 47 |
| west-2 | 10 | 4 | 2 | 26 | 2 | 1 | 52 | 0.3 | 40 |
| west-3 | 7 | 4 | 2 | 25 | 0 | 1 | 58 | 0.2 | 38 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 9773 | 0 | 0 | 22 | 118, 236 | 1.5, 13.0 | 63, 108 |
| east-2 | 9918 | 0 | 0 | 23 | 117, 219 | 1.4, 13.3 | 62, 100 |
| east-3 | 9925 | 0 | 0 | 0 | 117, 225 | 1.5, 7.8 | 63, 105 |
| central-1 | 7482 | 6 | 0 | 32 | 121, 236 | 2.4, 15.1 | 100, 159 |
| central-2 | 7880 | 0 | 0 | 31 | 117, 225 | 1.2, 7.4 | 96, 129 |
| central-3 | 7661 | 0 | 65985 | 28633 | 119, 222 | 1.3, 11.5 | 102, 130 |
| west-1 | 4412 | 0 | 0 | 0 | 146, 248 | 0.8, 4.8 | 74, 115 |
| west-2 | 4327 | 0 | 0 | 0 | 147, 261 | 1.2, 7.0 | 76, 130 |
| west-3 | 4441 | 0 | 0 | 0 | 145, 247 | 0.7, 3.6 | 76, 97 |

137 µs a commit: adjudicator 16.6, store_read 11.3, loop 10.3, send 10.3, scheduler 9.8, receive 8.4, other 8.1, heirs 7.4, client_write 6.9, client_read 5.6, collector 5.5, store_merge 5.2, voters 5.2, store_write 3.7, sessions 3.6, frontier 3.6, verify 3.3, spinning 2.7, reactor 2.5, gateway 2.5, control 2.1, apply 1.4, monitor 0.5, feeds 0.3

**What it shows.**
- **One machine is last, by more work: the adjudicator's.** Before any refusal it decided 66,000 a second. Its table of rows held only 34 of the 60 million cards, so 43% of calls missed. (We first guessed that new entries displaced cards. They have a queue of their own.)
  Its own store answered many of those, and its threads woke and spun on cores that were not idle.
- **Refusals still multiplied,** to 190,000 a second, and took 60% of the gateways' CPU.
- The adjudicator moved twice, each time for being [a little short of processors](debt.md).

## With stretches, a ration of refusals and more row memory

The question for the same machines: with all cards in memory and few refusals, how much is committed, and what is full then?

Both runs are of a8813375, on other machines again, and passed their audits. The cards loaded in 99 s.

| offered | committed | a request: p50, p99 at east | against the limit | µs a commit |
| --- | --- | --- | --- | --- |
| 150,000 a second for 90 s | **106,300, and 8% failed** | 25 s, and over 30 | 0.71 of the rate | 99, or about three times the limit |
| the same for 60 s, with no clients at the adjudicator's node | **120,200, and 0.8% failed** | 11 and 28 s | 0.80 of the rate | 95 |

The first of them:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 17 | 8 | 5 | 29 | 2 | 1 | 37 | 0.9 | 90 |
| east-2 | 25 | 8 | 3 | 27 | 1 | 1 | 34 | 0.9 | 71 |
| east-3 | 13 | 8 | 4 | 26 | 4 | 2 | 41 | 0.7 | 76 |
| central-1 | 45 | 6 | 3 | 26 | 2 | 1 | 15 | 1.6 | 71 |
| central-2 | 17 | 9 | 4 | 25 | 1 | 1 | 41 | 0.7 | 74 |
| central-3 | 18 | 10 | 5 | 26 | 5 | 2 | 32 | 1.1 | 85 |
| west-1 | 9 | 6 | 3 | 19 | 1 | 1 | 60 | 0.2 | 73 |
| west-2 | 9 | 5 | 4 | 18 | 0 | 1 | 63 | 0.2 | 83 |
| west-3 | 11 | 5 | 4 | 20 | 0 | 1 | 58 | 0.2 | 70 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 14258 | 1053 | 0 | 0 | 265, 499 | 1.9, 15.8 | 81, 302 |
| east-2 | 16774 | 1094 | 0 | 46 | 227, 446 | 1.4, 14.6 | 76, 117 |
| east-3 | 17027 | 1102 | 0 | 0 | 224, 430 | 1.5, 13.5 | 75, 115 |
| central-1 | 12080 | 899 | 117969 | 350 | 246, 485 | 1.8, 15.4 | 122, 183 |
| central-2 | 13042 | 876 | 0 | 1 | 228, 450 | 1.4, 13.0 | 111, 177 |
| central-3 | 12144 | 876 | 0 | 1 | 241, 479 | 2.3, 15.5 | 115, 198 |
| west-1 | 11064 | 169 | 0 | 0 | 216, 350 | 0.8, 6.7 | 86, 122 |
| west-2 | 11093 | 168 | 0 | 0 | 217, 367 | 0.7, 4.8 | 84, 128 |
| west-3 | 10454 | 158 | 0 | 0 | 227, 419 | 1.1, 7.8 | 88, 123 |

90 µs a commit: adjudicator 12.3, loop 8.1, client_write 7.3, send 6.3, store_merge 5.9, scheduler 5.3, receive 5.1, heirs 5.0, other 4.8, store_write 3.6, store_read 3.6, client_read 3.3, frontier 3.1, collector 3.0, voters 2.6, spinning 2.2, sessions 2.1, gateway 1.9, apply 1.2, reactor 1.1, control 1.1, monitor 0.3, verify 0.3, feeds 0.1, disk 0.0

**What it shows.**
- **Eight machines wait for one.** They are 32 to 63% idle, and the adjudicator's 15%. It decided 118,000 a second, or 132,000 with no clients, and peak with its reads asks for 165,000.
  Nearly all of a request's wait is the backlog at its client. A sync takes 2 ms, and the frontier trails by 10 to 15 ms more than at 60,000 a second.
- **What stands in the way is the cost of deciding.** A call takes 12 µs of that machine in stretches, and 2 more of spinning, while its threads wait for cores. On one thread it takes [7 to 8.5](flat-programs.md), where programs that were written by hand took 2.
  In a profile of 20 s, flat programs took 8.1 s, the rest of their attempts 4.5, remembering their commits 5.0, and spinning 5.0.
- Calls no longer miss, refusals are one for 18 commits, and the adjudicator stayed where it was.

So the next step is one thread that decides a call in under 4 µs, or workers that own their ranges. Nothing else will move the figure until then.

## Does a ration that grows bring the refusals back?

The ration of refusals now grows while refusing is cheap, so that clients which drop their requests end a backlog. The question for the same machines: does it stay small when clients retry?

It does. At 33621584, 150,000 a second for 60 s gave 96,100 commits and 4,600 refusals a second, at 102 µs; 14% failed, and the audit passed. The machines were others again, and one lost 30% of its cores to its host.
The picture is the same: the adjudicator's machine was 16% idle, and the others 35 to 58%. That role moved once, in the quiet between the loading and the run, when a move is cheap.

## On one machine

`peak` at 150,000 a second with 6 million cards, for 30 s on 32 cores, in turn with 54cd292a. Every run passed its audit.

| | commits a second | µs a commit | p99 above the floor, in ms | |
| --- | --- | --- | --- | --- |
| 54cd292a | 151,800, 149,700, 149,900 | 116, 123, 121 | 475, 98, 82 | held twice |
| 4ff299c8, with flat calls kept on one thread | **115,300, 125,000, 122,700** | 101, 92, 95 | 15,659, 11,071, 11,661 | never held |
| 54cd292a, on a host that kept the cores waiting | 25,400, 36,200, 59,700 | 346, 279, 213 | requests failed | never held |
| a8813375, in turn with that | 81,400, 90,300, 149,000 | 120, 122, 95 | failed, 24,178, 921 | never held |

The second row was our own wrong guess. Spinning threads had looked like waste on four cores, so flat calls were kept out of stretches everywhere. Single runs on a slower host then gave 100,500 a second, 101,500 with no window, 100,300 with no redo file, and 149,600 with the threads forced.
The deciding thread was 99% busy. The host of the last two rows grew calmer from run to run, which favours the later of each pair. [Shorter runs on a calmer host](fixed-rounds.md#one-millisecond-or-two) were all held.

## With fused programs, and all but deciding off the thread

The fixes after 0.3.0 made a fare dearer, and [the unreleased speed work](the-base.md) has now been carried over. On 32 cores the deciding thread always finds a free core, and has others to help it.
So one machine cannot answer this: do nine machines of four cores hold peak with 60 million cards for five minutes, and if not, what is full?

### Before: the port alone

This is d52fd370, with six generators, no TLS and calm hosts. The cards loaded in 84 s, and the adjudicator moved once meanwhile, as slower than its neighbours.

| offered | committed | a request: p50, p99 at east | against the limit | µs a commit | audit |
| --- | --- | --- | --- | --- | --- |
| 150,000 a second for 60 s, on 30,000 connections | 149,000, none failed, **not held** | 161 and 449 ms; central's were 1,630 and 3,539 | 137 ms at the node, or twice the limit | 82, or twice the limit | passed |
| the same for 30 s, on 48,000, while three machines were profiled at five times the rate | about 140,000, **not held** | rose to 5 and 10 s | | | none |

The first of them:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 18 | 9 | 7 | 29 | 1 | 1 | 33 | 1.0 | 34 |
| east-2 | 16 | 11 | 6 | 30 | 2 | 1 | 32 | 1.2 | 35 |
| east-3 | 17 | 10 | 7 | 30 | 2 | 1 | 32 | 1.0 | 33 |
| central-1 | 26 | 13 | 9 | 32 | 5 | 0 | 14 | 1.9 | 34 |
| central-2 | 32 | 9 | 7 | 29 | 3 | 1 | 18 | 2.2 | 30 |
| central-3 | 17 | 10 | 5 | 23 | 1 | 1 | 39 | 0.8 | 28 |
| west-1 | 11 | 5 | 7 | 26 | 0 | 1 | 47 | 0.5 | 39 |
| west-2 | 13 | 7 | 7 | 28 | 4 | 1 | 39 | 0.8 | 34 |
| west-3 | 12 | 6 | 7 | 26 | 7 | 1 | 39 | 0.9 | 38 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 23034 | 0 | 0 | 0 | 137, 241 | 1.1, 7.4 | 76, 137 |
| east-2 | 22643 | 0 | 0 | 0 | 137, 244 | 1.4, 10.0 | 69, 102 |
| east-3 | 21920 | 0 | 0 | 0 | 143, 244 | 1.6, 8.4 | 73, 116 |
| central-1 | 14759 | 0 | 0 | 0 | 170, 323 | 3.0, 28.9 | 116, 182 |
| central-2 | 17968 | 0 | 150115 | 40 | 147, 252 | 2.2, 23.6 | 114, 146 |
| central-3 | 19716 | 0 | 0 | 0 | 139, 243 | 0.9, 7.1 | 105, 149 |
| west-1 | 10183 | 0 | 0 | 0 | 172, 288 | 0.8, 5.1 | 88, 144 |
| west-2 | 10120 | 0 | 0 | 0 | 172, 291 | 1.2, 7.4 | 85, 169 |
| west-3 | 9726 | 0 | 0 | 0 | 179, 313 | 1.6, 11.8 | 89, 124 |

82 µs a commit: store_merge 7.4, client_write 6.7, sessions 6.5, loop 6.2, adjudicator 5.4, send 5.3, client_read 4.7, receive 4.7, disk 4.6, scheduler 4.3, store_read 4.2, heirs 4.0, store_write 3.3, other 3.3, apply 2.0, gateway 1.8, frontier 1.7, voters 1.2, verify 1.0, collector 1.0, reactor 0.9, control 0.8, monitor 0.3, feeds 0.2

**What it shows.**
- **The deciding thread takes 5.1 µs a call, which is three quarters of a core, on a machine where two threads always wait for one.** No function has a tenth of that. Waits for memory have a quarter, and the table is full, so each new row evicts one.
- **The last are central's clients.** A connection has one request at a time, so 30,000 carry peak only while a request takes under 180 ms. Central-1, which is an heir and sends the log to both other sites, took 170. The rest of their wait is a line at the client.
- Merges are the largest stage, and reads with their sessions take 10.7 µs.

### After

These have [reads as calls](reads.md), and the cheaper [calls](listed-keys.md), [misses](misses.md), [stores](cost-of-the-stores.md), [votes](cost-of-a-vote.md) and [loop](clients-loop.md). All had 60 million cards and 30,000 connections.
**Peak is carried, but no run of five minutes was held.** The first three rows are of 80336786, with six generators. The others are of 19924fdd, with eight, on a second cluster, some of whose processors were older.

| offered | committed | p50 and p99 at the worst site, in ms | µs a commit | audit | why the last were last |
| --- | --- | --- | --- | --- | --- |
| 150,000 a second for 90 s | all | about 125 and 200 in a second, once a backlog of 2 s from the start had gone | 64 | none | a connection's first requests go through its session |
| the same for 15 s, beside a profile | all | up to 670 and 940 in a second | | none | not traced |
| 150,000 for 300 s | 149,200, none failed | 135 and **4,145** | 68 | passed | Until second 280 no sampled second had a median over 260. Then two servers said that they were starved, and one generator fell to half of its rate. What hosts took was not recorded |
| 150,000 for 300 s | 146,700; **0.09% failed** | **16,056 and 24,379** | 73 | passed | Its host took 29% of east-2, and 19% of one generator. We then replaced both |
| 150,000 for 300 s | 150,100; 99 failed | **8,651 and 12,255** | 75 | passed | Hosts took at most 4% of a server. The deciding thread was full, and central-1 too |
| 120,000 for 300 s | all | 142 and **1,188** | 81 | passed | Its host took 31% of one generator. At the nodes p99 was 240 to 270 |

The first of them:

| % of its cores | computing | sending | for the disk | other programs | stolen | waiting for the disk | idle | threads that wait for a core | MB written a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 16 | 11 | 6 | 27 | 12 | 2 | 26 | 1.4 | 33 |
| east-2 | 10 | 11 | 5 | 29 | 4 | 2 | 37 | 0.8 | 33 |
| east-3 | 10 | 9 | 5 | 23 | 24 | 1 | 26 | 1.1 | 27 |
| central-1 | 26 | 10 | 7 | 30 | 7 | 2 | 17 | 2.2 | 38 |
| central-2 | 14 | 11 | 7 | 26 | 14 | 2 | 24 | 1.7 | 31 |
| central-3 | 13 | 11 | 7 | 28 | 5 | 2 | 32 | 1.2 | 38 |
| west-1 | 8 | 6 | 5 | 26 | 1 | 2 | 51 | 0.3 | 33 |
| west-2 | 7 | 6 | 5 | 26 | 3 | 2 | 50 | 0.3 | 29 |
| west-3 | 8 | 5 | 5 | 24 | 6 | 2 | 48 | 0.4 | 28 |

| node | commits a second | refused | decided | misses | a commit: p50, p99 in ms | a sync | the frontier trails by: p50, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| east-1 | 22889 | 0 | 0 | 0 | 119, 197 | 1.7, 18.1 | 70, 127 |
| east-2 | 23880 | 0 | 0 | 0 | 118, 174 | 1.0, 7.3 | 71, 128 |
| east-3 | 20804 | 0 | 0 | 0 | 130, 233 | 2.3, 26.7 | 82, 254 |
| central-1 | 17349 | 0 | 165113 | 36 | 124, 183 | 2.3, 15.9 | 112, 140 |
| central-2 | 17135 | 0 | 0 | 0 | 126, 198 | 1.9, 16.0 | 110, 170 |
| central-3 | 18017 | 0 | 0 | 0 | 121, 175 | 1.3, 8.6 | 109, 148 |
| west-1 | 10123 | 0 | 0 | 0 | 144, 200 | 0.7, 3.5 | 80, 118 |
| west-2 | 10074 | 0 | 0 | 0 | 144, 204 | 0.8, 3.9 | 79, 104 |
| west-3 | 9884 | 0 | 0 | 0 | 146, 211 | 1.1, 7.3 | 82, 123 |

64 µs a commit: client_write 6.4, adjudicator 5.3, loop 5.3, client_read 5.2, send 5.2, store_merge 5.2, disk 4.8, receive 4.2, scheduler 3.8, heirs 3.1, other 2.6, store_write 2.5, frontier 1.6, sessions 1.4, voters 1.3, apply 1.2, gateway 1.2, store_read 0.9, reactor 0.7, collector 0.7, control 0.7, verify 0.4, feeds 0.3, monitor 0.2

**What stands in the way.**
- **The deciding thread takes 4.4 µs a call, and 5.2 on the second cluster,** with a table that is full. Peak with its reads is 165,000 calls, so that is 73 to 85% of a core, on a machine where two threads always wait for one.
  The most that it decided in a second was 192,000 commits, and on the second cluster 164,000 over 20 s. So a backlog drains at a quarter of peak at best, and there hardly at all. [To halve a call](listed-keys.md#what-stands-in-the-way) needs another design.
- **The typical request waits 50 to 80 ms above the floor at its node,** where a lab's waits 16. It did at 120,000 a second too, so the thread is not all of it. We did not time its hops on these machines, whose tunnels take 30% of each and delay every message.
- With one request for each connection, a mean wait over 180 ms makes a line at the clients. So one machine that loses a fifth to its host puts its site behind for minutes.
- An heir at home, which also sends the log to other sites, can be as full as the adjudicator's machine. Other machines are a quarter to half idle.
- Roles other than the adjudicator's were revised 15 times in the first cluster's nine minutes, mostly for a node that was slower than its neighbours or well again. A new heir then scans a million rows a second.
