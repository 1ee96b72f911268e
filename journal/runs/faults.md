# Faults under load

`bench/faults` runs [the table of faults](../../docs/operate/failures.md), and `bench/run --workload rough` [a rough day](../../docs/internals/workloads.md#variants-of-peak).

Every trial of the older runs is in [data/faults](../../bench/data/faults). Waits are in ms.

## At peak

One machine of 32 cores, at 150,000 a second. Each run was made once, with a trace laid over the commit. *Host* is how many seconds the machine's processors waited for their host's, for each second of the run. Over about 0.3, p99 is off target with no fault.
Every audit that was reached passed.

| drill | commit | host | case: longest wait at the other nodes, and at its own | lines met |
| --- | --- | --- | --- | --- |
| twelve nodes, 50,000 connections | f4a2c9f2 | 2.6 | the adjudicator killed 379, 522; paused 369, 717; cut off 411, 772; stuttering 462, 502; restarted 358, 192. A store killed 146, 311; the standby paused 198, 314; a voter cut off 179, 321. East paused 243, 2,465, and its return 541. Home cut off 804, 3,439, and its return 636. Home was killed next, and **there was no calm within 90 s**, so no audit | **4 of 19** |
| the same | 41023f6d | 4.8 | **no calm within 90 s** of the first fault: two sites refused 4,700 a second, and the deciding thread was full. No audit | none |
| nine nodes, 50,000 connections | fb7b1ce3 | 0.2 | home cut off 734, 1,990, and its return 685. Home killed 731, 942, and its return 564 | **0 of 4** |
| nine nodes, 75,000 connections | ab70c088 | 3.1 | It was 3.6 s behind before its first fault, and off target before nearly all. The adjudicator killed 3,515, 949; paused 548, 950; cut off 452, 1,234; stuttering 368, 410; restarted 304, 387. A voter killed 256, 501; the standby paused 242, 369. East killed 281, 663, and its return 718. Home cut off 1,508, 4,043, and its return 1,334. No request failed | **1 of 17** |

**What home's return costs was the generator's pool,** in the third run, which alone had a quiet host. East has 21,000 of the connections. Without central it takes 114,000 requests a second, which at 180 ms need 20,500. So the backlog of the fail-over stayed in the generator:
requests waited 200 to 550 ms to be sent, and were answered within 170 to 280, beside a floor of 150. The return's line begins with that queue, which accounts for the 564. After the kill it was gone 2.2 s later, and requests next waited 400 ms as central's clients connected. The trace kept only twelve such moments, so it does not show where the 685 fell.
The earlier runs at 100,000 had enough connections. In a small lab with 40,000 connections on six cores, a return held requests in the generator for up to 1.2 s while it dialled, so that is our guess for those.

After a kill, home's frontiers stayed 8 to 10 s behind for 8 s, at a share of the budget that allowed far more, and then caught up in 3. One node of a small lab stood still for 3 s likewise. **We have not traced that.**

These are of ab70c088, on nine nodes:

| run | host | result |
| --- | --- | --- |
| home is killed, and started a minute later; 75,000 connections | 0 | From the third second the worst p99 was 103 to 112 ms above the old floors in most seconds, and 134 at most. East's floor is then 80 ms higher and west's 40, and we did not keep the sites apart. Home gained next to nothing for its first 10 s, and had caught up after about 30. As its clients came back p99 was **483 ms above the floor**, so the return was not held. No request failed |
| `rough`, with a trouble every 9 s and not 60; 60,000 connections | 1.5 | **held**: p99 was 200, 242 and 220. The other nodes' clients waited 369 at most, and the struck node's 568 |

The scripts that showed [the collapses](../backlog.md) of 0.2.0 ran on ten cores each, with a quiet host and no audit. None shows. Under three times the load, 0.91 and 0.93 of the best second were kept. Three backlogs lasted 3 s each, with no refusal.
Bad seconds moved no role, and a roll's coldest adjudicator had 98% of the rows. A small table carried as much as a large one, but both carried all that was offered.

| roll, of nine nodes with 6 million cards | host | p99 at east, central, west | longest | p99 of the wait to be sent | |
| --- | --- | --- | --- | --- | --- |
| 41023f6d, 30,000 connections | 0.1 | 315, 245, 430 | 514 | | **not held** |
| fb7b1ce3, 30,000 | 1.4 | 399, 733, 582 | 962 | 232, 582, 387 | **not held** |
| fb7b1ce3, 60,000 | 2.8 | 1,270, 897, 449 | 1,646 | 963, 631, 132 | **not held** |

No request failed. A node was restarted every 4 s or so, and the waits are at its site, mostly in the generator, while a third of that site's connections are made again.

| overload for 30 s, at 41023f6d; host 1.4 | goodput | afterwards |
| --- | --- | --- |
| `peak` at 540,000, on 70,000 connections | 208,000 a second, and 186,000 in the worst second. The best second had 228,000 | **Not normal for 30 s.** Refusals are [rationed](../window.md), to 1.7 million here, so the rest of the surge queued in the generator |
| TPC-C at 17,900, beside 10,000 fares | 8,300, and **5,100** in the worst second. The best had 11,100, and 600 clients in a closed loop made 6,000 | normal after 1 s. The fares were held, with a p99 of 89 above the floor |

## After the shorter hand-off

Twelve nodes on one machine of 32 cores, a million cards, 100,000 a second, and one trial of each case. Both builds had a trace laid over them. Every audit that was reached passed.
*Host* is how long the machine's processors waited for their host's, in seconds of a run: over about 20, p99 was off target with no fault.

| case | before, 0e25f433: longest | host | after: longest | host | its row |
| --- | --- | --- | --- | --- | --- |
| the adjudicator is paused | 1,251 and 507 | 362, 98 | 333 | 192 | **missed** |
| the same, 4 s after another hand-off | | | 345 | 1 | **missed**: it was noticed after 120 ms, which has since been shortened |
| it is killed | | | 330 | 192 | **missed** |
| it restarts | 316 | 8 | 252 | 1 | met |
| it is slow; it stutters | 310 | 3 | 269 | 3 | met |
| a store is killed | 146 | 3 | 148 | 12 | met |
| a voter is paused; the standby is | 211 | 98 | 174 | 12 | **missed**: p99 was 87 and 44 above the floor for a second |
| another site is killed; paused | 343 | 8 | 189 | 3 | **missed** before, in the wake of the last fault; met after |
| home is cut off | 799 | 71 | 793 | 77 | on target again never before, and in 3 s after |
| home returns | 462 | 71 | 621 | 77 | **missed** |
| a node returns | 177 to 337 | | 140 to 225 | | **5 of 5 missed** before and **4 of 6** after, since p99 was off target as their clients came back |

At 150,000 a second those builds gave no result with the drill's usual 120,000 connections: twelve nodes ended no trial in 56 s, and a run on nine ended after 22 s, with its output lost.

Three more runs had the shorter silence after a hand-off, and [returning clients mended](../bugs/returning-clients-count-as-a-surge.md). Nine of their twelve lines met their row.

| a second | host | case | longest | own | its row | its return |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 44 | the adjudicator is paused | 315 | 520 | **missed**: it was noticed after 82 ms | met |
| | | it is killed | 281 | 399 | met | **missed**: p99 was 95 above the floor as its clients came back |
| 100,000 | 5 | the standby is paused | 197 | 308 | **missed**: p99 was up to 54 above the floor for two seconds | met |
| | | a store is killed | 138 | 298 | met | met |
| | | the adjudicator is paused | 276 | 431 | met | met |
| **150,000**, on 50,000 connections | 2 | the adjudicator is paused | 279 | 486 | met | met |

## With calls and ranges

These runs go with [the work on the backlog](../backlog.md). Each has the branch `trials/fault-trace` laid over its commit. Every audit that was reached passed.

| run | commit | result |
| --- | --- | --- |
| three cases once, at 40,000, twelve nodes on 32 cores | ceff13a8 | The host was somewhat busy, and p99 was 28 to 119 above the floor before each part. **2 missed**: the adjudicator killed 358, paused 352. All clients' limits were met: 681 and 1,721 waited over 300, none over 477, and p99 was on target after 1 s. Home: 719, and 1,421 for its own, but all clients were on target only after **5 s**. Going home 284 |
| four cases at 80,000, on the same | ceff13a8 | The host was overrun, and no trial had ended after 55 s |
| [each role once](../../bench/data/faults/each-role-once-at-3000.txt), at 3,000, twelve nodes on four busy cores | 3c229fab | **2 of 31 lines met**, mostly since p99 was off target before the fault too. Longest waits: the adjudicator killed 309, paused 376, slow 256 to 426; a store or a voter lost 147 to 163, and 207 to 314 for its own clients; home 743, and 1,416 for its own; going home 342. While a store stuttered, disks in all sites, which were one shared disk, were found slow, and **waits reached 5,107** |
| no fault for 10 minutes, at 500, nine nodes on four cores that were also compiling | just before 3c229fab | **8 missed**: seven changes of role within 3 s, which followed slow syncs of the shared disk. None for late beats |
| three cases once, at 2,000, nine nodes | 77455aef, then 855ea232 | the adjudicator paused 344, then 390; killed 425, then 325; home 773, then 694. The timeouts, of 75 to 120, made most of the difference |
| the same at 6,000, twelve nodes | about a6986c59 | 470, 441 and 1,025 |
| six drills at 60,000 and 100,000, on 32 cores | 77455aef, and about 9e81924c | The host was overrun: its processors waited for 470 to 980 s in each run. Five ended no trial in 70 s. The sixth was off target before its first fault, and **never recovered**: waits rose to 11 s |
| four drills at 40,000 to 80,000, on 32 cores | about a6986c59 | A bug in our script lost the figures of three. The other, at 80,000, **collapsed before its first fault** |

## Earlier

**At full rate most rows are missed.** [One run](../../bench/data/faults/at-20000-and-rough-at-30000.txt) at 3d4d88c had three trials of each of twelve cases at 20,000 a second, on 16 cores, with p99
22 to 122 above the floor before the fault. Row 1: 2 of 12. Row 2: 0 of 9, with waits of 383 to 604. Row 3, at the adjudicator: 3 of 9, up to 861. Row 4: 32 of 36 returns, up to 571.
Row 5: 3 of 3. Row 6: 0 of 3, 997 to 1,138. In 7 of 30 trials of the first three rows the struck node's own clients waited over 600, and up to 2,194. Beside it, seven minutes of `rough` at 30,000
were **not held**: p99 was 238, 418 and 255, and the worst pause, of 3,457, came when the node that had lost power returned.

The runs below shared their cores with other work, so they are at lower rates than the table's 20,000 a second.

| run | commit | rows, as trials that met them, and their longest waits |
| --- | --- | --- |
| [every case once](../../bench/data/faults/all-rows-once-at-5000.txt), at 5,000 | just before 9d6c37d | 1: 6 of 13. 2: 0 of 3, 337 to 383. 3: 8 of 9, 691. 4: 32 of 36, 481. 5: 3 of 3, 248. 6: 3 of 3, 996. 7: 2 of 3, 3,578 |
| [six cases twice](../../bench/data/faults/some-rows-at-5000.txt), at 5,000 | about 55c55d6 | 1: 1 of 8. 2: 0 of 2, 310 and 334. 7: 1 of 2, 3,271 |
| [no fault for 10 minutes](../../bench/data/faults/row-8-busy-at-2000.txt), at 2,000, beside another lab | 55c55d6 | 8: no change of role |
| [rows 4 and 7](../../bench/data/faults/rows-4-7-at-3000.txt), at 3,000 | a9c8dc7 | **Its audit failed**, so it has no result. 4: 50 of 54, 324. 7: 27 of 28, 3,025 |
| [row 1](../../bench/data/faults/rows-1-3-overloaded-at-20000.txt), at 20,000, given up | a553060 | 1: 1 of 12, on cores so busy that p99 was mostly off target before the fault |
| [rows 2 and 6](../../bench/data/faults/rows-2-6-at-3000.txt), at 3,000 | about a553060 | 2: 1 of 21, 463. 6: 13 of 20, 1,063. Going home again: 0 of 20, 391 |
| [rows 4 and 7](../../bench/data/faults/rows-4-7-at-6000.txt), at 6,000 | about a553060 | 1: 0 of 7. 4: 27 of 42, 469. 7: 12 of 14, 3,270 |

**The failed audit was [very likely the audit's own race](../bugs/audit-failed-once.md).** At all three sites one fare account lacked one tap of 220 that its entries had, after 45 epochs. That run was
interrupted while west was paused, and the drill then audited as soon as it had woken west, so a tap may have committed between the audit's reads. The drill now waits.
With a delay between those reads, 2 of 7 runs gave the same lines, and passed a second audit at rest. The later runs passed their audits.
