# Groups of entries, and raw feeds

## The problem

[A whole commit](whole-commit.md) had about 48 µs in messages, syncs and wake-ups at 100,000 a second. Those go with the number of log entries, 250 a second, and not with what is in them.
Each holder also decoded every entry, and encoded it again for each subscriber, which mostly was itself.

## What we built

- **The log's leader keeps an entry for the next one**, and writes and sends both together (`commitlog/group.go`, [since removed](#one-pace-and-no-groups)). It does so from 100 KB a second, where the nearest site is 42 ms away or more,
  and not while any client has waited in line for a row in the last second. So a quiet cluster, short links and the turns of a lock keep their pace. The adjudicator and the entries are as they were.
- **A raw feed** is the entries' own bytes. It goes to the holder's own node, and to those of its site that store half the buckets or more. A follower decodes into memory that it uses again.
- **Datagrams of one size pass the kernel as one message** (`UDP_SEGMENT` and `UDP_GRO`).

## What each gains

The first two columns are one run each on 32 cores (Zen 3), of `a6986c59` and of a commit with all of this entry and [the next](attempts-in-the-loop.md), sorted by `bench/stages`.
No change was timed alone there, so each is credited with the stages that only it touches. The last column is from four busy cores, where the groups and raw feeds were timed together, before the rest.

| change | stages | µs a commit at 50,000 a second | at 15,000, on four cores |
| --- | --- | --- | --- |
| groups | io_uring's workers, and the voters | 22.0 → 13.5 | 29.7 → 22.2 |
| raw feeds | feeds, and the frontier | 9.4 → 4.1 | 11.0 → 6.2 |
| datagrams together | the lab's courier | not apart from the groups | 10.8, 11.2 → 10.4, 10.0 |

At 2,000 a second on the quiet machine, all changes together took nine nodes from 4.1 cores to 3.2. The median wait above the floor rose from 8 to 10 ms, and the p99 from 12 to 15.
The aim was 1.3 cores. An idle lab takes 0.9, and a request at that rate still wakes a dozen threads. At 2,000 a second the nodes exchange about 11,000 messages a second:
3,500 for reads of stores, 3,700 for the log, 1,900 for requests and 1,300 pings and beats.

## What lost, or was not built

- **Three entries to a group** from 10 MB a second is on the branch `trials/heavy-groups`. By the cost of a group it saves 2 µs at peak, for 4 ms more of the tail. Its only runs met an overrun host, and say nothing.
- **Spacing entries in the adjudicator** is on `trials/entry-spacing`. In the log, it needs no change to how entries are closed.
- **One sync, into filled files.** After the groups, io_uring's workers are 6 to 10 µs, of which it might save half. It would change recovery, and was not built.

## Wrong guesses

- That half the entries would halve the messages and the scheduler. Sending, receiving and the courier fell only from 32 to 29 µs, and the scheduler not at all. The loop's trips to the stores took up the rest, and a lab's nodes got six threads in place of four.
- That datagrams are dear by the packet. At the rates that we could compare, the cost is the wake-up of the receiver.
- That short runs show the steady cost. In a virtual machine, the first touch of the heap was 14 of 165 µs in one of them.

## One pace, and no groups

Traced entry by entry at 45,000 a second, a commit waited 2.2 ms for its entry to close, and 2.4 ms more for that entry's group. The rule that chose
the groups went by the load and by other nodes' processors, so it added that wait just when the cluster was behind.

| pace | µs a commit at 150,000 a second | median above the floor |
| --- | --- | --- |
| entries of 4 ms, rounds of 2 | 68, 60, 59 | 16, 14, 14 ms |
| entries of 2 ms, rounds of 1 | 69, 66, 66 | 10, 10, 10 ms |

Those are of a trial that had one sync for an entry and cheaper calls, on 32 cores. In it, entries of 8 ms saved only 2.7 µs at 100,000 a second.
So the groups are gone, and one constant sets the pace: `entryEvery` in the adjudicator. Light loads pay for that with more entries.
