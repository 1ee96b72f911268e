# What every node pays for a commit after the log

## The problem

At 150,000 a second, applying feeds took 4 µs a commit over all nodes, writing and merging six copies 7, and comparing them up to 1.7. The aim was half of that.

## What changed

| change | why |
| --- | --- |
| **A feed is decoded once**, into memory that is used again | it was decoded once to check it and learn its tables, and once more to apply it |
| **A layer keeps values in the Engine's form**, and structs are filled field by field | a struct that is put together and then copied is read back before the processor can forward it |
| **A key's first column is sought only beyond what it shares with the key before**, by a hash that needs no call | that took five to nine calls for each key |
| **A busy store's layers are about three times as long**: 3 s or 48 MiB | that spares half a tier of merges. They stay short where scans go through them, old snapshots are pinned, large commits or drops wait for their end, or the disk is short |
| **Partitions take their memory at different times**, and each long layer has a length of its own | see [the stalls](#stalls) |
| **Copies are compared by a walk**, which reads ahead | a scan copied each row, and made three lists of them |

A busy node keeps up to 64 MiB more of layers, and twice that with the collector's room. Peak memory in the runs below was 2,081 to 2,187 MiB, for 2,016 to 2,102.

## What each gained

`BenchmarkFeeds` gives one node the feeds of peak. These are its ns for a commit, side by side on a very busy machine, so only the figures of one row compare.

| change | figure | before | after |
| --- | --- | --- | --- |
| one decoding | applying | 551, 478, 537 | 425, 355, 419 |
| marks from the key itself, and a prefetch for each partition | applying | 419 | 395 |
| fewer hashes, and strays that are placed by a search | writing | 462 | 416 |
| all but the last two changes of the first table | applying; writing; merging and the collector | 464, 454; 426, 396; 669, 694 | 344, 308; 365, 327; 415, 305 |
| partitions' memory at different times | the longest turn at the start of a layer, median of 16, in ms | 3.2 | 1.4 |
| the walk | ms for a MiB, in `BenchmarkPeak` | 9.4 | 4.6 |

`bench/stages` on a machine of 32 cores, with 2 million cards at 150,000 a second for 18 s, in turn, in µs a commit. The later build lacks the two changes against stalls. The host was somewhat busy, most of all in the first run.

| stage | before | after |
| --- | --- | --- |
| frontier and apply | 5.2, 4.2, 4.4 | 3.0, 3.3, 3.3 |
| writing layers | 4.2, 3.2, 3.3 | 2.2, 2.3, 2.3 |
| merging | 5.5, 3.2, 3.9 | 2.1, 1.9, 2.3 |
| reads of stores | 1.9, 1.3, 1.4 | 1.3, 1.5, 1.5 |
| **those four** | **16.8, 11.9, 13.0** | **8.6, 9.0, 9.4** |
| all stages | 102, 90, 99 | 86, 94, 95 |
| east's p99 above the floor, in ms | 91, 52, 56 | 40, 57, 73 |

**So the aim is missed: about three tenths went, and not half.** The whole, and the p99, are within the host's noise. Short runs flatter longer layers, which put off a tier that a long run still has.

## Stalls

Those runs also noted each sync of the log that took 8 ms, each turn of a core that did, and all background work. This is how many met some work, in percent, beside how many spells chosen by chance did.

| what was slow | met | in the later build | by chance |
| --- | --- | --- | --- |
| a sync of the log | its own node's writing of a layer | 19, 22, 21 | 3, 6, 6 |
| | any node's flush, on the one disk that all share | 17, 36, 12 | 4, 5, 4 |
| | its own node's merge | 19, 23, 12 | 16, 17, 17 |
| a turn of the adjudicator | its own node's collection | 22, 20, 5 | 0, 0, 0 |
| applying a feed, over 5 ms | its own node's writing of a layer | none, 85, 60 | 3, 6, 6 |

- **The writing of layers goes with stalls, and more so with long layers**: in the earlier build 13, 20 and 9% of slow syncs met one, for 9, 5 and 8 by chance.
- Merges and the removal of files showed little or nothing. No flush took over 156 ms.
- At the start of a layer every partition took its room at once, 16 MB in all, on the thread that also reaps the log's syncs. That is now spread over the layer's first quarter.
- Some node was writing a layer for 15 to 23% of the time, where nine that kept apart would take about 35%. So they wrote together, and a quorum could not hide them. Hence the lengths by chance. **Their effect on the p99 is not measured.**
- A flush follows a layer, so these runs cannot tell the two apart. In the earlier build flushes showed nothing.

## What we guessed wrong

- That a loop of five probes was the cost of a filter. To spell them out gained too little to see, and was dropped.
- That the hashes and copies were most of writing a layer. No function there takes over a tenth.

## What is left

- A merge spends a quarter on ordering, a quarter in the kernel and a fifth on outlines. Upper tiers could take theirs from their inputs, for about 0.5 µs.
- A long layer is written in one burst of 120 to 200 ms. On a machine of four cores it may have to rest, as a merge does.
- The planner runs at each of control's turns, for about 0.3 µs.
- Layers' memory is not used again, since rows that were read point into it.
- A [load into a published table](large-commits-in-order.md) is as slow as it was. With rows of 1 KB it takes 2.4 times the CPU of any other, and only a seventh of what it adds is the writing of the journal at the gateway.
  The rest is the second copy's way through the scratch file, the links, the logs and the stores. Only a journal without values would win that back, and that needs a new reader.
