# What a fare costs outside the adjudicator and the stores

## The problem

At 150,000 a second on 32 cores a commit took about 96 µs over all nodes, where the design had hoped for 60. Clients' sockets take 22 of those, and we found [no way to less](#what-was-not-built).
The adjudicator, its heirs and the stores take about 30. This is about the other 44: the clients' loop, messages, the log's writes, the frontier, and Go's scheduler.

Nine nodes take 2.3 cores at 2,000 a second too, which would be 15 µs at peak. So a third of those 44 is paid for each entry and each round, and not for each fare.
At that rate we counted, in a second, 164,000 system calls and 34,000 switches of threads. An entry takes about 25 messages and 14 direct writes, and wakes some 45 threads. No one of them is dear.

## Each change's own gain

These are stages of `bench/stages`, in µs a commit at 150,000 a second on a quiet machine of 32 cores. *Before* is one run of 0e25f433, and *after* two runs half an hour later, on another host. They were not in turn,
so only the stages that a change touches say anything, and differences under 0.3 are noise.

| change | stage | before | after |
| --- | --- | --- | --- |
| commits are read one at a time from the feed's bytes, by functions that pass their place in registers | frontier and apply | 4.4 | 3.7, 3.8 |
| the loop takes 16 connections through each step together, and a call touches five allocations fewer | loop | 8.3 | 7.1, 7.1 |
| the lab's undo records are in mapped memory, and a redo write's sectors share one encoding | voters | 3.6 | 2.6, 2.6 |
| a gateway has rounds only while its sessions make calls | gateway, reactor and scheduler | 8.6 | 9.6, 9.5 |
| a message's TLS records leave in one write | send, with `--secure` | 6.0 | 5.8 |

The fourth row shows no gain. By count it saves 4,500 wake-ups a second, but the adjudicator's threads changed between the runs, and their wake-ups are in the same stage.
The third is mostly the lab's own cost, which a real node never paid.

A voter compressed each entry once for each other site. Blocks can be joined, so it now keeps the last one's end, and no byte changes its meaning. On six shared cores at 24,000 to 30,000 a second, in turn,
compression took 2.1, 2.2, 2.2 and 1.8 µs before, and 1.6, 1.5, 1.4 and 1.6 after. Three of those eight runs were not held, two of them with the change.

`hotrow` at 2,000 a second went from 1,251 to 1,123 µs. Of that, 42 are the voters', and about 60 were never a real node's either: a lab runs every commit again while a node has under 200 a second, and west's had 133. A benchmark now checks one in a thousand, as production does.
In turn with 54cd292a on six shared cores, it then took 1,434, 1,133 and 1,247 µs against 1,384, 1,320 and 1,319.

## The first second

West's p99 in the first second of a start was 705 ms above its floor, and is now 68 to 75. We had suspected the link's opening rate, and then the first attempts of each template.
A line for each slow transaction showed that [they waited for admission](bugs/first-transactions-give-way-to-logins.md).

## The deciding thread's turn at a processor

On nine machines of four cores the deciding thread was at work 99% of the time, and on a processor for 67%. The kernel gave it no more than it gave a merge.
A busy adjudicator now has its thread run at nice -10, if the process may do that. To lock its goroutine to a thread would have made each rerun two switches of threads, so the priority follows it from turn to turn.

| in turn | with | without |
| --- | --- | --- |
| six full cores, about 40,000 a second: the share of the time for which the adjudicator was at work | 34 to 61%, 43 to 56% | 40 to 77%, 53 to 91% |
| 150,000 a second, nodes of four threads on 14 cores, one deciding thread, a quiet host: east's median and p99 above the floor | 16 and 48 ms, at 72 µs | 21 and 57, at 74 |
| the same on a busy host, where none was held | 41 and 483; 276 and 536 | 77 and 294; 83 and 376 |

That is one quiet pair, and on a busy host it shows nothing: the host does not know of the priority. It has not run on those nine machines.

## Where the wait goes

Each hop of east's calls was timed by one clock, in the quiet run with 72 µs. These are ms, less the links' delay.

| hop | median | mean | p99 |
| --- | --- | --- | --- |
| from the gateway until its entry is closed | 4.5 | 5.6 | 30 |
| home's sync | 1.0 | 1.3 | 5 |
| home's watermarks and votes | 0.5 | 0.8 | 3 |
| compression, and the way to east | 0.9 | 1.1 | 5 |
| east's sync | 1.7 | 2.1 | 7 |
| east's watermarks and votes | 0.9 | 1.4 | 7 |
| applying | 0.2 | 0.3 | 1 |
| **all those** | 11.0 | 12.5 | 41 |
| from the read of the request to the write of its answer | 12.6 | 13.8 | 45 |
| at the client, with the wait for a round | 16 | | 48 |

**The tail is the adjudicator's, and much of it the collector's.** Its node collected every 3.2 s. The run's worst wait, 54 ms in the first hop, came with a collection there and a turn of 35 ms. Of that run's nine worst spells three met one, and of the other quiet run's four.
That is not mended. More room for garbage on that node alone might bring collections under a hundredth of the time, but [a higher GOGC everywhere lost](full-size.md), and this was not tried.

So the aims are missed: 72 to 96 µs and not 60, a median of 16 ms and not 10, and a p99 of 48 and not 40.
Two more runs of that commit on all 32 cores had a busy host, and were not held. They took 93 and 83 µs.

## TLS, and reads

| | µs | median and p99 above the floor at east, ms |
| --- | --- | --- |
| `peak`, twice | 96 and 94 a commit | 17 and 61; 19 and 54 |
| with `--secure` | 98 a commit, of which the loop takes 12.2 in place of 7.1 | 23 and 53 |
| `--rate 15000 --reads 9`, or 150,000 requests a second | 66 a request | 14 and 41 |
| `--rate 26000 --reads 9`, or 260,000 | 68 a request | 37 and 194 |

All were held. In the last, 188,000 a second were calls, which is the gateways' allowance. The other reads cost about 85 µs each in their sessions, and 6 of those went to learning a route that the connection already had.

## What was not built

| | why |
| --- | --- |
| one loop for a node, in place of three | measured: 88 µs in place of 91 to 94, but east's median rose from 18 to 23 ms. With rounds of 3 ms too, 86 and 22 |
| a poll whenever answers come, with two loops | measured: 91 µs and 24 ms, on a busier host. No gain |
| a compact entry | a fare's header is 23 of its 115 bytes, and differences would save 16. All that goes by bytes takes about 7 µs, so that is 1, and less between sites, where compression finds the same. Every reader of commits would need the state of its entry |
| a section for each gateway's answers | a node reads a whole commit in 80 ns, and must go through the writes anyway |
| frames in buffers that are used again | entries and answers point into them for as long as a cache or a session likes. They take 0.6 µs |
| no bare ACK | it is 5 of the 9 µs of a read. Linux waits 40 ms at most on a short link, and a commit takes 80 |

## Wrong guesses

- That decoding was dear for its cache misses. Two passes into one commit's memory save only a sixth, since a pass is still 80 ns of branches.
- That prefetches are free between system calls. They take nearly 2 µs wherever they stand, and fewer allocations hardly changed that.
- That the log's segments cost 3.7 µs. They do in the first large run on a fresh virtual machine, whose page cache has never been touched, and 1 in the next.
