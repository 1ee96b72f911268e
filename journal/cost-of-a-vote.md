# What a vote and a message cost

## The problem

At peak the log's writes, the messages between nodes, the lab's links and Go's scheduler took 29 µs of a commit's 98. Little of that goes by bytes.
The cluster gives about 1,950 votes a second and sends over 20,000 messages, and in a virtual machine each thread that is woken costs about 40 µs.

## A vote's two writes

The protocol is as [it was](torn-pages.md): the entries and their image, a sync, two slots of the watermark, a sync. Only the way to the disk has changed.

A bare program made each kind of write in turn, with entries of 69 KB, on a busy virtual disk with ext4 and no journal. These are medians of two runs, with the hand-over to another thread and back.

| | µs of CPU | µs of waiting | switches of threads |
| --- | --- | --- | --- |
| the entries, through io_uring | 341, 330 | 771, 802 | 7.7 |
| **on a thread of `base/syncer`** | **292, 283** | **668, 697** | 6.2 |
| the watermark, through io_uring | 246, 220 | 574, 551 | 7.7 |
| **on a thread** | **192, 183** | **490, 501** | 5.6 |

So a vote takes 475 µs of CPU in place of 570, and waits 1.2 ms in place of 1.35. A commit waits for two in a row.

io_uring's worker hands each request of a chain back to the thread that made it, which Go has by then put to sleep. A syncer is a goroutine that never returns from one call of C.
It reads its jobs from a pipe and writes their ends to another, which the reactor watches. So Go's monitor thread never sees a system call begin.

These were timed in the same way, but without the hand-over. The present writes then take 200 to 217 µs, and 117 to 124.

| not kept | µs of CPU | why not |
| --- | --- | --- |
| room allocated ahead, with the file's length unchanged | 173, 193 | built, and taken out. In the real writer, taking turns, an append took 269 to 331 µs without it, 266 to 331 with a whole segment's, and 256 to 343 with 4 MiB at a time |
| filled segments | 149, 161 | filling doubles the bytes written. A segment that is used again has old records whose checksums hold, and neither has a length that tells anything |
| filled segments, written directly | 104, 110 | that too, and a voter that catches up would have the commit path's thread read the disk |
| the watermark through the page cache | 98, 106 | where the kernel's pages are larger than 4 KiB, some file systems would write all four slots |
| its two slots side by side, by `io_submit` | 92, 100 | a process that has used that call waits in its exit for the kernel, and so would keep its ports open while the others wait to be refused. We did not time that |
| one write for both slots | 85, 87 | a torn write could not be told from one stretch that has gone bad since |
| one job for both writes | two wake-ups fewer | the next entries would wait for the watermark, and the lab's ledger would not know of the first sync in time |

## Each change's own gain

| change | before | after |
| --- | --- | --- |
| the adjudicator's node follows its own log, and its mates tell it what is durable: feeds to it in the simulator | 826 | 46 |
| a voter races its own log every 25 ms while it follows another's: feeds to the six ends of lanes, in the same run | 769 | 135 |
| allocations for a small message, at both ends (`BenchmarkMessage`) | 11 | 2, or 4 between sites |
| system calls of the lab's ledger, for one vote | 9 | 1 |
| an entry is compressed once for both sites: µs a commit at 24,000 to 30,000 a second | 2.1, 2.2, 2.2, 1.8 | 1.6, 1.5, 1.4, 1.6 |
| a message's TLS records leave in one write: µs of sending a commit at peak, in single runs | 6.0 | 5.8 |

The adjudicator's machine thus has two copies of each entry on its link, both going out, where it had three. One would need a hop from mate to mate before the first sync.

## All together

`peak` at 150,000 a second with 2 million cards, for 15 s on 32 cores, in turn with 8d1fc2f4. That commit has the last two rows above already. The host was busy in the third pair.

| | before | after |
| --- | --- | --- |
| µs a commit | 95, 87, 86 | 84, 82, 83 |
| the disk | 8.8, 5.6, 5.4 | 4.9, 5.1, 5.1 |
| the scheduler and the reactor | 9.1, 9.6, 9.3 | 9.3, 9.1, 7.9 |
| sending, receiving and the courier | 14.5, 12.9, 13.4 | 12.5, 13.0, 12.5 |
| the voters | 2.0, 2.1, 1.8 | 1.9, 1.9, 1.7 |
| east's median above the floor, in ms | 25, 19, 28 | 17, 18, 28 |
| the worst p99 above it | 125, 31, 74 | 27, 38, 80 |

**So these stages gain about 2 µs, of 30, and the waits show nothing.** The very first run paid 3.7 µs for a page cache that had never been touched, and 2 for such a heap.
In the second pair the adjudicator also took 2.5 less, by its own choice of rounds. The runs after the change also allocated room ahead, and their syncs took 2.3 to 2.5 against 2.1 to 2.3.

## What is left

The disk's 5 µs are the segments' writes 0.8, the watermark's 0.9, both syncs 2.3, and the hand-over 1. About two thirds of the scheduler's 8 seem to be threads that Go wakes, and that mostly find nothing:
one that has found work always wakes another to poll in its place. Only goroutines that wait in the kernel by themselves would avoid that, and those keep Go's monitor thread busy.

A lab at 4,000 a second had these messages in a second, with about 185 entries:

| | inside a site | between sites |
| --- | --- | --- |
| votes and other progress | 2,020 | 650 |
| entries, and their fetches | 850 | 720 |
| feeds, of which under half are left | 840 | |
| requests | 540 | 1,490 |
| pings and beats | 350 | 960 |

Of the CPU of sending and receiving, half is in the kernel. No function of ours takes 3% of it. These were reckoned from counts, in µs a commit at peak, and not built:

| | | its price |
| --- | --- | --- |
| the lab delays datagrams at their receiver, with no courier | 1.3 | it is only the lab's, and a node that is killed would no longer take its datagrams with it |
| a site's third voter takes its entries from its feed | 1 | a new message, and a rule for when it may put off its sync |
| the adjudicator's node votes only when a mate is late | 0.9 | each slow sync at home would cost a commit 2 ms and another vote |
| a stream's acknowledgements leave with the datagrams that go the other way | 0.5 | half of that is the lab's |

## Wrong guesses

- That a chain of io_uring runs on one worker from end to end. It was built to spare wake-ups, and had nearly eight for each write where a thread has six.
- That only a site's third voter is fed by another. Chance decided the races between two that are equally prompt, and the winner stayed for half a second.
- That frames in buffers that are used again would gain much. With entries padded to their size at peak, new memory for frames was 7% of this work, and entries point into it for seconds.
