# Faults under load

`bench/faults` runs [the table of faults](../../docs/failures.md), and `bench/run --workload rough` [a rough day](../../docs/ferrolink.md#a-rough-run).

Every trial is in [data/faults](../../bench/data/faults). Waits are in ms.

## With calls and ranges

**No fault has been measured at peak.** These runs go with [the work on the backlog](../backlog.md). Each has the branch `trials/fault-trace` laid over its commit. Every audit that was reached passed.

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
