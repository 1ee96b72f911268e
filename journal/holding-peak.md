# What is full at 150,000 a second

## The problem

The lab [did not hold peak](attempts-in-the-loop.md#peak-is-not-held), although nine of its 32 cores were idle. A profile summed over nodes and seconds could not say why.
So `NODES=1 SERIES=1 bench/stages` now shows each node, and each second.

## What we found

**The adjudicator's first thread is full, and much of its time is spent off the processor.** [Separate machines](runs/machines.md) showed the same.
In quiet runs that fell behind, commits waited 140 to 220 ms inside the nodes, and the helpers spun twice as much as in one that kept up, which they do only for long batches.
A sync took 2 to 3 ms, no datagram was lost, and all of a node's loops together took under 90% of a core. On a busy host the thread was at work for 94 to 99% of the time, but had a processor for 44%.
Fifteen of the nodes' threads were then ready to run, beside eight idle cores.

## What we changed

| change | how we knew | what it gains by itself |
| --- | --- | --- |
| **The room for calls opens again** (`adjudicator/room.go`). The cost of a call is remembered from when most had room | In four of the overloaded runs, calls fell to a few thousand a second and stayed there. A few calls are dear each, so requests looked cheaper | On a busy host, in one run each, 57,600 calls a second in place of 8,100, and the loops and stores' reads took 24 µs in place of 54 |
| **Connections share their routes** ([routes.go](../internal/server/pgwire/routes.go)), if their settings and statements are the same | Each of 30,000 connections sent its first request of each kind through its session | In the same two runs, sessions took 1.2 µs a commit in place of 4.6, and of 2.4 to 2.6 on a quiet host |
| **A spinning helper gives way** ([crew.go](../internal/base/crew/crew.go)), to the kernel's other threads and to the goroutine that it has woken | By reading. Go queues a woken goroutine behind its waker, which then spun for 2 ms | not timed apart |
| **A stream's burst grows with the sockets' buffers** ([sender.go](../internal/transport/datagram/sender.go)) | A link carries 20 MB a second at peak, and one flush could send 128 KiB | In simulation, a sender that runs every 10 ms is 8.5 ms late, where it fell behind for good. The lab showed no gain that stood out |
| **A node of eight cores has four ranges**, not six | With 12 threads a node, and so eight ranges, the lab did worst of all | not timed. The lab has four ranges either way |

## The runs

All are `peak` at 150,000 a second with 6 million cards, on 32 virtual cores. *Waited* is how long those cores waited for the host's.
These six were made in turn and audited, for 20 s after 5, on a machine of whose memory 40 GiB had been touched first. *Before* is `ec1361fb`, and *after* has all five changes.

| | waited, s | commits a second | µs | east's p50 and p99 above the floor, ms | tries refused | |
| --- | --- | --- | --- | --- | --- | --- |
| before | 21 | 138,759 | 124 | 1,700, 4,911 | 479,952 | not held |
| after | 11 | 150,048 | 120 | 89, 385 | 91,271 | **not held** |
| before | 6 | 151,326 | 120 | 372, 1,118 | 250,544 | not held |
| after | 3 | 149,904 | 115 | 33, 107 | 0 | **held** |
| before | 16 | 148,900 | 121 | 59, 350 | 99,950 | not held |
| after | 3 | 150,037 | 114 | 37, 97 | 0 | **held** |

The two that were held also waited least for the host, so some of that gain may be luck. The start's is not: the second second committed 156,000 to 162,000 in place of 128,000 to 133,000,
and east's whole p99 in the fourth was 117 to 199 ms in place of 1,532 to 1,892.

The runs that led there took 13 or 17 s, under `perf`. Four more runs timed out, having waited for 900 to 1,300 s.

| series | | waited, s | commits a second | µs | east's p50 and p99 above the floor, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 10 | 127,753 | 132 | seconds |
| 1 | before, with 12 threads a node, twice | 629, 484 | about 51,000 | 272 | seconds |
| 2 | with the bursts only | 22 | 131,562 | 128 | seconds |
| 2 | the same, with 12 threads a node | 41 | 106,503 | 152 | seconds |
| 2 | before | 10 | 152,479, working off its start | 113 | 732, 2,109 |
| 2 | with the bursts only, and data in memory files | 1 | **150,139, held** | 106 | 24, 53 |
| 3 | with all | 576 | 77,728 | 151 | seconds |
| 3 | the same, with 8 threads a node | 558 | 57,679 | 195 | seconds |
| 3 | before | 536 | 68,547 | 202 | seconds |

## Wrong guesses

- That a node lacks threads. More of them did worse each time, although the host was quiet for none of those runs.
- That the stream's pacing was the limit. It can be one, but was not in these runs.
- That a prepared statement is the same before and after its first use. Its parameters' types are pinned then, so the sharing in series 2 never applied.

## What is left

- **The result follows the host more than the code.** A stretch waits for a helper that has lost its processor, and everybody waits for the first thread.
- Every run slows at about its eighth second. In the runs under `perf`, the disk's writes doubled then, so we suspect that all stores merge at once.
- The room has the opposite fault too: while requests are few, they are charged all the thread's overhead. That is not mended.
- Where peak is held, the median is 30 to 37 ms above the floor, and 24 with data in memory files. That leaves too little for a p99 within 40.
- The filter of absent keys has an eighth of the table of rows, and needs two bytes a key. With 32 GiB that is about 200 million keys, or 22 minutes of peak. It then lets more and more through, and at last gives up,
  after which every fare asks a store. No filter in memory can last for years, so it is that read which must become cheap. We did not build or time this.
- Reads in the stores, one sync into filled files, messages and the scheduler cost what they did.
