# Where a whole commit's CPU goes

## The problem

[The clients' loop](clients-loop.md), [the table of rows](table-of-rows.md), [typed programs](typed-programs.md), [sorted runs](sorted-runs.md) and [one thread](one-thread.md)
each gained by itself. Together, at 100,000 a second, they gained nothing: 185 to 195 µs a commit, against 176 to 192 before them.

## The cause

**At that rate most fares were not calls.** The adjudicator offered room to 0 to 25% of the clients, and 3 to 14% of the commits were calls.
A call took 10 to 16 µs of its thread, and a request about 6. So requests alone took 60% of the thread, and what was left below its limit went to few calls.

These are three runs of `f9058aae` on a quiet machine of 32 cores (AMD Zen 3), with a million cards, for 10 s after 5 s. The nodes' profiles were sorted by `bench/stages`, on the branch `trials/tune`.

| stage | µs a commit |
| --- | --- |
| sessions, with their first attempts | 60, 53, 56 |
| their reads of the stores | 17, 15, 16 |
| writing clients' sockets | 15, 14, 14 |
| reading and polling them | 12, 13, 13 |
| the gateway's core, and the clients' loop | 10, 10, 10 |
| the adjudicator | 7, 8, 7 |
| its heirs | 2, 2, 2 |
| sending and receiving between nodes | 14, 15, 15 |
| the lab's courier | 4, 5, 4 |
| voters, feeds and frontiers | 10, 9, 10 |
| applying, writing and merging six copies | 14, 11, 11 |
| Go's scheduler | 9, 12, 12 |
| the collector, stacks, control and the rest | 14, 12, 14 |
| not seen by Go's profiler, such as io_uring's workers | 15, 13, 13 |
| **all** | **201, 191, 196** |

The old rule for room took a thread that was busy for 88% of its time to be full, and offered more only below 78%. But a thread that takes all its mail in each turn is
nearly always busy, and gets cheaper as its turns grow. With nearly all fares as calls, each took 9.6 µs, and the thread kept up.

## What each change gains

All are at 100,000 a second on such a machine, for 8 or 10 s, in turn, and audited. Compare only within a series: the second had a noisy host.

| series | | µs a commit | calls, % | east's p50 above the floor, ms | its p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | `f9058aae` | 201, 191, 196 | 3, 12, 14 | 49, 26, 26 | 313, 72, 65 |
| 1 | with a disk probe that appends, and entries spaced by load | 188, 188, 190 | 19, 22, 18 | 25, 24, 25 | 88, 67, 62 |
| 1 | and huge pages under the heap | 177, 175, 181 | 29, 26, 25 | 23, 22, 23 | 81, 74, 51 |
| 2 | the same | 200, 193, 194 | 1, 2, 5 | 1,167, 71, 37 | 2,633, 160, 102 |
| 2 | **and room by the length of turns** | 142, 169, 145 | 79, 52, 88 | 18, 27, 20 | 47, 78, 48 |
| 2 | that, and the adjudicator leaves the reactor sooner and spins for 200 µs | 140, 151, 155 | 89, 86, 85 | 19, 26, 22 | 47, 69, 57 |
| 2 | or a profile-guided build | 162, 161, 138 | 67, 72, 87 | 28, 24, 19 | 61, 50, 62 |
| 2 | or entries every 8 ms and rounds of 6 | 177, 156, 113 | 34, 67, 90 | 48, 30, 27 | 117, 92, 43 |
| 3 | `9c052559` | 184, 189, 190 | | 27, 28, 27 | 78, 64, 74 |
| 3 | **with all that we kept** | 134, 128, 131 | | 20, 20, 20 | 41, 42, 41 |
| 3 | and entries every 8 ms | 112, 116, 111 | | 23, 23, 23 | 37, 39, 40 |

We kept the probe, the huge pages and the rule for room. Room still dipped in series 2, so its bounds for a turn were then doubled, to 4 and 8 ms.
The probe saves 1 µs in control's stage. Two small changes came along, a shorter stack for reads and one allocation for a feed's commits. The profile gave each about 1 µs, and neither was timed by itself.
Spacing entries by load does nothing at this rate, and was not measured at low ones, so it stays on `w/path`.

At 130,000 a second, `9c052559` committed 88,000, 117,000 and 112,000, with east's p99 at 4 to 11 s. With what we kept, two runs were held, with a p99 of 137 and 147 ms above the floor, and one was not, with 1.2 s.
They took 157 to 161 µs, and 6,000 to 102,000 tries were refused.

## What is left

[Groups of entries](group-commit.md) and [attempts in the loop](attempts-in-the-loop.md) took up this list.
This is the last run of series 2 with the new rule, in which 88% were calls.

| stage | µs | what might mend it |
| --- | --- | --- |
| the requests that are no calls, with their reads | 19 | about 150 µs for each such commit. A third of a read is loading its block |
| clients' sockets | 21 | see below |
| the clients' loop, and the gateway's core | 12 | |
| the adjudicator and its heirs | 12 | |
| messages between nodes, and the lab's courier | 20 | fewer entries and rounds |
| voters, feeds and frontiers | 12 | raw feeds |
| six copies | 12 | |
| Go's scheduler | 12 | fewer entries and rounds |
| the collector and the rest | 10 | |
| not seen by Go's profiler | 16 | one sync, into filled files. At 15,000 a second, `perf` gave io_uring's workers a tenth of all |
| **all** | **145** | |

- **The adjudicator's thread is still the ceiling:** about 100,000 calls a second on this machine. Its profile is flat. The program is 56%, recording the commit 21%, and listing and warming keys 17%.
  About a tenth is cache misses that warming does not take, probably those of the account, whose key does not follow from the arguments.
- **Entries every 8 ms** save 18 µs for 3 ms of the median. As a constant, that would also slow every turn of a lock and every quiet cluster, which we did not measure. It should follow the load.

## Wrong guesses

- That the adjudicator could be locked to a thread, for warm caches. The watchdog's coroutine forbids that, and the nodes crashed.
- That reading a socket is a copy. Three fifths of it is a bare ACK, which the kernel sends since the answer takes longer than it would wait. Putting that off would only move it to a timer.
- That a socket's trips out of the loop are dear. They hardly show.
- That spinning, or a profile-guided build, would stand out from the noise.
