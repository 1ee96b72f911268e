# Winning back the CPU that redundancy took

## The problem

Nine voters, two routes to each site, parity and second copies made `peak` a quarter dearer than at 4d04225. Second copies in every site, and statistics for each
statement, then added more. The aim was the old cost with all of that kept. [Three earlier attempts](wake-ups.md) had left a flat profile.

We gave each sample of all nine nodes' profiles to the innermost part of the system on its stack. This is `peak` at 50,000 a second on 15,000 connections, on 16 cores of a
machine whose other 16 were busy, in µs a commit. The first two columns are of one run each with two threads a node, and the last two with four, so compare only in pairs.

| | 4d04225 | before (2a4913f) | 4d04225 | after (7de31a8) |
| --- | --- | --- | --- | --- |
| the clients' system calls | 16.3 | 16.8 | 16.5 | 15.9 |
| sessions: protocol, SQL, the gateway's side | 26.2 | 31.0 | 31.0 | 24.1 |
| Go's scheduler, and waking threads | 10.2 | 11.8 | 17.1 | 14.7 |
| messages between nodes, with the lab's delays | 16.0 | 23.1 | 14.9 | 19.9 |
| the commit log and its disk, and the loops of the cores | 7.0 | 12.4 | 8.9 | 10.3 |
| the frontier, and writing the stores | 16.1 | 18.5 | 16.0 | 18.7 |
| reading the stores | 5.2 | 5.3 | 6.3 | 3.0 |
| the adjudicator, the gateway's core, control | 7.7 | 7.7 | 7.3 | 8.4 |
| the collector, and the rest | 2.1 | 3.9 | 2.2 | 6.8 |
| all samples | 107 | 131 | 120 | 122 |
| as the kernel counts it | 116 | 145 | 130 | 134 |

So 15 of the 24 µs of growth was the redundancy itself: six more copies of each entry to compress, send and sync. Privileges, column masks, admission and the work meter did not show by themselves. And
"before" has second copies at home only, and no statistics. Two things were not in these profiles at all, and took `perf` to see: Go's monitor thread, at 4%, and page faults, at 3%.

The rest is flat for two reasons. A session's code is cheap, but each of its objects has left the processor's caches in the 300 ms between two of its requests. And a message between nodes costs little
to write, but much to wake for: there were 17,000 a second, and 62,000 switches of thread.

## What we changed

Runs on that machine differ by 5% or more, which is as much as any one change gained. So these are from the profiles' rows, and only their sum is well measured.

| change | commit | effect |
| --- | --- | --- |
| prefetch a connection's objects and stack when it wakes, and hash slots a group ahead | a2ddddd | sessions fell from 43 to 34 µs, but the clients' calls also fell, from 20 to 17, so most of that may be noise. With all else below they fell by a fifth |
| a timer slack of 250 µs, which slows the monitor thread | 4e237d6 | 165 µs became 156 with 300 µs, and 152 with 1,000. On 32 quiet cores 215, 210 and 224 became 191, 207 and 211, with 500 |
| **connections are coroutines**, and a batch's run one after another | 1cbb716 | 155 µs became 147. Interactive TPC-C and a storm cost no more |
| keys join a message that is going to their other copy; senders compress and write for themselves, under TLS too | 3256e55 | nothing in one run without TLS. Reads had been 7,700 of the 17,000 messages |
| huge pages under the heap, the store's index and the memtables | 921e1b9, 7de31a8 | in a trial on 32 quiet cores 191, 207 and 211 became 191, 187 and 201. As built, with and without: 184 and 181, 146 and 145, 149 and 159. So about 3%, and not sure. An idle node takes up to 150 MiB more |
| one thread takes a commit from the log to its session; a generation is sorted by radix | 06bdded | with the memtables' pages, 139 became 134 |

### Coroutines, and not an event loop

| option | |
| --- | --- |
| an event loop that runs each request to its next wait | SQL waits for the stores from the depths of an expression. Each attempt would have to be thrown away at its first missing row and run again. Not built |
| goroutines that pass a baton | every `ready` wakes an idle processor, whoever calls it. Not built |
| fewer threads | [saves most, and leaves none spare](wake-ups.md#trials) |
| **`iter.Pull`**, which switches goroutines without the scheduler | nothing above the socket changes, and a step may still block on anything |

The price is that a step which does block holds up those behind it. Nothing can promise that it will not: a row may be on disk, or a client may not read. A timer for that would wake the thread that we had saved. So steps share
only while the gateway works in batches, whose own wake-ups look at the queue. Once its head has waited a millisecond, every step in it gets a goroutine, as before. At worst that is a batch late, which is 6 ms.
Scans, long attempts and clients whose requests are quick never wait in it.

### Huge pages

In the first trial a request met each new page itself, and p99 rose by 8 to 12 ms in two runs of three: a virtual machine may have to find 512 pages for it. Now a background
thread touches them ahead of the heap's growth. The row cache keeps small pages, since it would have the same stalls for as long as it fills.

## The result: most of it, and the aim is missed

On 32 quiet cores, in turn: `bench/line --cards 500000 --warmup 6s --duration 11s --rate 50000 --connections 15000`. "After" is 4a197d4, before a rebase. Every run was on target.

| | 4d04225, µs a commit | after | 4d04225, p99 over the floor in ms | after |
| --- | --- | --- | --- | --- |
| three nodes a site | 200 (the machine's first run), 170, 160 | 188, 184, 172 | 35, 22, 20 | 21, 22, 21 |
| four | 196, 172 | 203, 203 | 21, 20 | 22, 29 |
| three, at 2,000 a second | 1,276 | 1,610 | 8 | 8 |

So a commit is still about 8% dearer with three nodes a site, and 4 to 18% with four. Earlier that day, with second copies at home only, no statistics and the prefetches alone, the same kind of machine had
215 and 210 against 189 and 178, and 224 against 183 with four. The median is 1 to 2 ms longer than it was, and a fresh read's p99 6 ms.

[Measured again](../bench/faults.md#what-it-costs-with-no-fault) at 6c4cf28, three times each, it was 5% dearer with three nodes and 11% with four.

On the shared machine, once each: with `--secure`, 145 µs against 4d04225's 147. Offered 140,000 a second for 14 s on 12 cores, 103,000 commits a second against 109,000, at 79 µs against 78.

What is left over 4d04225 is the redundancy's own: 5 µs for nine voters' syncs, 5 for datagrams and their compression, and 3 for writing every row twice. Those of the log are paid for each entry,
and so shrink as the load grows. Fewer entries would buy them back with the wait, which is the number that counts first. Nothing here was measured on separate machines.

## Not kept, or not built

- **A build from its own profile** (4a197d4, with a script that mixes four loads) took 188 and 184 µs, against 183 and 177 without. The time is in the kernel and in cache misses, which inlining does not touch. Removed.
- **Segmentation offload for datagrams** would save about 2%. But a queue on the sending machine, or a test's `netem`, then drops a whole group at once, which its parity cannot repair.
- **No compression inside a site** would save about 2% in the lab. On machines whose network carries a few hundred Mbit/s in small packets, bytes are the dearer.
- **Syncing the log through `io_uring`** would let the monitor thread sleep, but adds two switches of thread to each entry. The slack got most of the same.

## What we guessed wrong

- That the new SQL features had made sessions dearer. Their code hardly shows. The time is where each object is first touched.
- That huge pages gain nothing, as the second attempt had it. That trial was within its noise.
- That the bad second which most runs on the shared machine had, their eighth, was all nodes flushing their memtables at once. Those now differ in size (f7e45bf), which quorums need anyway, but
  that second stayed. The quiet machine did not have it, and we do not know its cause.
- That the collector is the cost of 15,000 connections. It is under 2 µs a commit. It does take 15 to 30 ms every four seconds on the adjudicator's node, and 70 when the cores are all busy.
