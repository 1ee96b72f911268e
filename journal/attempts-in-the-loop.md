# First attempts and reads in the clients' loop

## The problem

A sixth of `peak`'s requests, and all of `uniform`'s, seldom conflict, and so are no calls. Each woke its own goroutine three times, and cost [about 150 µs](whole-commit.md) on cold caches.

## What we built

- **The loop makes simple attempts** (`txn/batchattempt.go`, [since deleted](every-call.md)): up to 32 rows by key, and 250 µs of counted work. It fetches the keys that the arguments name for a whole round,
  and runs each transaction on one warm runner. An attempt that lacks a row is run again after another trip, up to four. A read first waits for its fresh snapshot, also with no goroutine.
- **Whatever is not plain is left to the session before anything is sent**: errors, scans, sequences, the clock, `NOWAIT`. The session keeps the admission, the deadline and the freshness that the loop had got.
  A template of which a third is left so stays with the sessions for ten seconds. A loop that is 4 ms behind leaves attempts to them too.
- **The loop never reads a store itself**, since a read may wait for the disk, and would stop all its clients.
- Beside that: rounds of 4 ms once 256 requests are on their way; a further loop for each 2,000 connections; one wake-up for all of a round's rows; prefetching eight connections at a time; and a sweep that passes over requests that cannot be due.

## What each gains

In µs a commit. The rows on 32 cores are one run each, of `a6986c59` and of a commit with [the groups](group-commit.md) too. The others are in turn on four busy cores.

| change | load | stages | before | after |
| --- | --- | --- | --- | --- |
| attempts in the loop | `peak` at 50,000, 32 cores | sessions, the loop, reads of stores | 32.4 | 23.3 |
| | `uniform` at 50,000, 32 cores of a busy host | the same | 101 | 75 |
| | | all | 284, held | 260, **not held** |
| prefetching | `peak` at 15,000 | the loop | 17.3, 16.5 | 15.3, 15.4 |
| the sweep | the same | the gateway | 4.7, 4.3 | 4.1, 3.8 |
| one wake-up for the rows | `peak` at 10,000 | all | 278, 281 | 277, 266 |

Another run of `uniform` at 50,000 with the loop's attempts was on target, at 223 µs. The longer rounds and the further loops were not timed by themselves.

## Peak is not held

All are on one machine of 32 virtual cores (Zen 3), with the generator. *Waited* is how long those cores waited for the host's, in all of that run's command.

| rate | cards | waited, s | commits a second | µs | |
| --- | --- | --- | --- | --- | --- |
| 50,000, at `a6986c59` | 1 million | 1 | 50,030 | 190 | held; p50 16 and p99 38 ms above the floor |
| 50,000 | 1 million | 595, with the run below | 50,015 | 159 | held; p50 20 and p99 51 |
| 150,000 | 6 million | 595, 864, 266 | 56,966, timed out, 73,996 | 245, 202 | not held. Refusals still woke the sessions |
| 150,000, with refusals in the loop | 6 million | 1 | 147,221 | 119 | **not held**: 90,000 tries a second were refused |
| 150,000 at `c3cf61fb`, which does not refuse clients that retry | 6 million | 6 | 147,092 | 122 | **not held**: p50 48 and p99 475. It worked off the cold start, ran for 15 s with a whole p99 of 121 to 205 ms, and then slipped |
| 100,000, then 150,000 for 30 s, then 100,000 | 60 million | 42 | 120,316 of 124,960 | 138 | **not held**; 2,342 requests failed. The audit passed |

An earlier series met a host that gave half of the time asked for. It held nothing, not even 50,000 a second, and took 131 µs at 100,000.

At full size, loading takes 104 s, the audit 37 s, a node at most 5.2 GB, and all disks 26 GB. In the ten seconds at 100,000 a second, east's p99 was 42 to 93 ms above the floor from the third on.

**Before `c3cf61fb`, a cold start tipped it over.** Each connection's first request of each kind goes through its session, so the first six seconds commit 101,000 to 124,000. Admission control then sheds, the clients send all that is refused again,
and the backlog never drains, with nine cores idle. Nor did it drain in 30 s at 100,000.

## What is left

At 100,000 a second, on a busy host, in µs: clients' sockets 22, the loop 18, messages and the courier 24, the adjudicator and its heirs 14, the scheduler 11, six copies 10, reads of stores 5, syncs and voters 8, and the rest 19. The aim of 45 is far off.

- Share what a connection has learnt with the node's others. [That is done](holding-peak.md).
- Send simple transactions as calls while the adjudicator has room. That spares their reads and trips, but moves them to the one node that does not grow with the cluster.
- Scans of one bucket, and sequences, could be served in the loop too.
- The filter of absent keys is dropped when it can grow no more, and every fare then misses. No run was long enough to meet that.

## Wrong guesses

- That a warm runner would make an attempt as cheap as a call. The loop still takes about 25 µs more for one, and the stores 24.
- That the generator could be made three times lighter. Three quarters of its time is the kernel's TCP. Taking the connection that was used last would keep its sockets warm, but would also change the load that is measured, so we left it.
  It now starts a process for each 45,000 requests a second, since east's loop was full.
