# What the stores and the log's syncs cost at full size

## The problem

With 60 million cards on twelve servers, a commit took 244 µs of CPU, against 163 at 4d04225, and peak was not held. A lab with 3 million cards had shown
8% more. Two fifths of the profile was Pebble's, since [every site keeps its rows twice](late-stores.md): a fare is twelve row writes.

A lab cannot show that, and twelve servers are dear. `BenchmarkLedger` gives one engine one node's share of peak, in real time: 30 million rows,
150,000 writes and 37,500 reads a second. It took 1,287 ms of CPU a second, which is 103 µs a commit and agrees with the profile.

## The options

Each is one run, on a busy machine, with the constants changed for the trial ([all runs](../bench/data/machines/store-cost/ledger.txt)). Figures are ms of CPU a second.

| cache | memtable | 2 minutes | 10 minutes | |
| --- | --- | --- | --- | --- |
| 1 GiB | 64 MiB | 1,287 | | a read that misses the row cache takes 18 µs |
| 8 GiB | 64 MiB | 998 | 1,364 | each byte is written 9 times, and compactions fall behind |
| 8 GiB | 256 MiB | | 927 | |
| **8 GiB** | **512 MiB** | 613 | **648** | each byte is written under 5 times |
| 8 GiB | 512 MiB, and eight sublevels in place of five | | 549 | every scan would seek in three more files |
| 8 GiB | 512 MiB, and blocks by row | 539 | | takes nearly half as much disk again |

Keys are hashed, so each flush overlaps the whole next level, and what counts is how much is merged into it at once. So memtables now grow with the cache,
and the cache by default with the machine: a third of the memory that the heap does not need (a84de49). Three quarters of a large cache are for rows, since
the kernel has the blocks anyway. A lab's nodes keep 512 MiB.

Not built: merging thirty generations ourselves and ingesting them, which would spare the memtable's skip list, about 12 µs a commit. Every read and scan
would then have to look in thirty more places.

On one set of twelve servers, once each, a84de49 took 180 µs a commit and 4d04225 168, with the same waits. On a quieter set ed9bf95 took about 140.

**What it costs.** A node of 32 GiB takes 4 to 5 GiB at peak in its first minutes, where it took 3, and more as its cache fills. An insert into the larger memtable costs
twice as much. A node that restarts has a cold cache, and a site of such nodes took half as much CPU again, with `caps` beside peak.

## The log's syncs

An execution trace of those servers had a voter in `fdatasync` for 48 to 65% of the time: 2 to 3 ms a sync, and every commit waits for two in a row. A file that has grown
needs a commit of the file system's journal. A probe that wrote 56 KiB every 4 ms, on three such machines, took in µs:

| | median | p99 |
| --- | --- | --- |
| append | 940 to 1,370 | 1,700 to 3,400 |
| after `fallocate` | 1,020 to 1,420 | 1,600 to 3,300 |
| **over zeros that are already on disk** | 380 to 580 | 650 to 3,200 |
| the same with `O_DIRECT` and `O_DSYNC` | 350 to 610 | 580 to 1,900 |

So a busy log now gets files that were filled with zeros beforehand (ed9bf95). That writes the log's bytes twice. Using trimmed files again would not, but old
records would then have to be told from new ones, which is a change of format. At peak the mean sync fell from 1.2 ms to 0.6 at most voters.
**Clients' waits showed no gain**: that set of machines was quiet, and a millisecond is within its noise.

## Also tried

At 150,000 a second, with the settings changed every ten seconds, three times each ([the figures](../bench/data/machines/store-cost/settings-in-turn.txt)). None was kept.

| | median at east, ms | the median second's p99 |
| --- | --- | --- |
| as it is, with and without zeros | 90.6, 89.6 | 112, 102 |
| batches of 2 ms in place of 3 | 90.6 | 109 |
| an entry every 2 ms in place of 4 | 89.1 | 104 |
| batches of 1.5 ms, and an entry every 2.5 | 85.5 | 101 |
| four times the room for garbage, so a collection every 7 s in place of 2; a run of its own | 89.1 | 103 |

The p99 followed the time that one machine lost to its host, and not the setting. Of the 20 ms over the floor, 5 or 6 are between the client and its node, 4 or 5
in the gateway before the request leaves, and 10 from there to its outcome.

## What we guessed wrong

- That second copies were too dear. It was the size of the memtable, chosen for a lab in which nine nodes share a machine.
- That a run of two minutes shows what compactions cost. With small memtables it understated that by a quarter.
- That the collector makes the adjudicator's tail.
