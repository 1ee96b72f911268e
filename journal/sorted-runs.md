# Sorted runs of our own

## The problem

Applying, writing and compacting took about 27 µs a fare for four copies, in runs of 20 s, and there are now six. The aim was 8 µs for all six, with 60 million cards.
Short runs hide most of the cost. Keys are hashed, so each flush overlaps the whole of Pebble's next level. `BenchmarkPeak` with one node's share of ten minutes at peak
(40 million cards, 60 million fares) had taken 17 minutes of CPU on Pebble, and had not ended, when we stopped it.

All figures here are from four cores of a machine whose other 28 were busy. That about doubles them, so compare only those that were taken in turn.

## The options

| option | µs a fare, for one copy | |
| --- | --- | --- |
| long layers that Pebble ingests (`bench/ingest`) | 0.85 until it first compacts; 9 on average over 20 million fares, and **20** over 60 million | One run, with layers of ten seconds, eight sublevels, a first level of 1 GiB and no compression. Applying and sorting are left out. Other settings were not tried |
| Pebble as a store of our own blocks | not built | It needs the same merges, filters and cursors, and each read would search two indexes |
| **each layer becomes a run, and runs are merged in tiers** (`storage/lsm`) | below | |

Even with no compaction, ingestion would take 5 of the 8 µs. Long layers have a second fault: at peak 128 MiB are five seconds, so four long transactions would pin all the memory there is for them.
With cheap merges a layer can stay a second long. So pins, copies, expiry, discards and repair did not change, and neither did the `Engine` interface.

## The design

When runs are merged, and how fast, has [since changed](merges.md).

- **No memtable but the layer.** A write is appended to its partition. A partition is sorted by radix when the layer ends, or earlier once readers have spent as much on searching it.
- **A flush only syncs.** Runs are written at once and not synced. Those under 256 KiB stay in memory, and most are merged before a flush needs their files.
- **Tiers of eight.** The oldest run is merged once the others are as large, which bounds the room at about twice the rows. Runs are also merged once reads have spent as much on their number as the merge costs.
- **A run is slices of tables.** Deleting a range cuts the slices, so there are no range tombstones. A merge moves a table's worth of keys at a time by the same means, so it needs little room, and a crash costs one step.
- **Filters have first columns too.** A key does not say where its first column ends, but its bucket is that column's hash, so we take the shortest prefix with that hash.
- **Busy stores flush in turn,** by the cluster's time, and within a second after a change of voters.

## What each step gained

`BenchmarkPeak -cards 10000000`, one run each, in µs of the process's CPU. It includes the making of the keys, and all merges.

| step | loading a card | a fare, for one copy |
| --- | --- | --- |
| sorted runs, under the hash table that layers had | 0.88 | 3.4 |
| partitions in place of that table | 0.64 | 2.0 |

Against Pebble, with `-cards 4000000`, twice each in turn:

| µs | Pebble | sorted runs |
| --- | --- | --- |
| a fare, for one copy | 9.7, 9.4 | **1.7, 2.2** |
| loading a card | 2.6, 3.2 | 0.7, 0.6 |
| getting any card | 8.0, 7.2 | 6.5, 9.1 |
| getting an absent entry | **0.4, 0.4** | 5.0, 5.6 |
| scanning a card's entries | 35, 38 | 16, 14 |

So six copies take 10 to 13 µs on that machine, and the aim is missed there. The full size has not been run. An absent key is dearer than it was: one filter of all keys used to answer, until it filled up
at about 30 million of them, and now each run's is asked. Probing those side by side, and searching without branches, gained no more than the noise (4.6 µs).

An absent key costs 0.15 to 0.3 µs for each run: 1.6 to 2.7 µs with 12 runs of 31 million keys. Nearly a third of that is the search for the group, and about as much
the blocks that filters let through. With 80 million rows and `cache_mib = 512` the heap had 194 MiB. Only the tables' summaries lie outside the cache.

A flush hands each table to the disk a MiB at a time. With four files of 30 MiB, four times each in turn, a neighbour's longest sync took 5 to 7 ms
in place of 15 to 18, and the flush 100 to 120 ms in place of 60 to 75.

## Short scans

| cause | what was done |
| --- | --- |
| a seek in Pebble's skip list and in each level, with no filter: three quarters of a scan under `ledger` | the filters of first columns |
| a walk over the second's writes to the partition: a third of a scan under TPC-C | partitions that sort themselves |
| two messages for each scan of another node's rows | short scans travel among the gets |
| a queue's workers ask with different limits, so no page was used twice: wide scans were 22% of all CPU under `batches` | a kept page serves any smaller limit |
| each second, one scan walked over ten minutes of a queue's tombstones | a layer hands its graveyards on |

These five were not measured one by one. In profiles of 15 s, one each, the nine stores' scans took 1.90 s before and 0.22 s after under `ledger` at 1,500 a second, and 13.2 and 3.9 s under `batches`
at 2,000. Four cores held `batches` neither before nor after, and the later build had other changes too.

## Deleted rows

A deletion is a few bytes, so by sizes alone the row that it hides kept its room until as much again had been written. Each batch now looks up 16 of its removals, and its run
keeps that estimate of the garbage. All runs are merged when a quarter is garbage, or a thirty-second once deleting has stopped for a minute. Steady deleting thus rewrites at most four bytes for each that it frees.
To count deletions and multiply by the mean row would need no reads, but a table of wide rows among many index entries would never count. A row's key takes ten minutes longer than its value, since its tombstone must stay that long.

## What it costs

- About 2,400 lines that a library used to keep for us. Pebble stays, to convert old stores and for its file system interface.
- Up to twice the disk. A snapshot holds whole files, so a merge waits once snapshots hold an eighth of the free room in what it has replaced.
- There is no cache of single rows any more. It cost each write a cache miss, and the adjudicator now has its own.

## What we guessed wrong

- That a damaged store of Pebble's could be set aside unconverted. [Every site may have one](bugs/upgrade-sets-every-store-aside.md).
- That a fixed length of prefix would do. Integers in keys have one to nine bytes.
- That one pass after a shortage of room would reclaim the rest. The first deletions end the shortage, so passes now follow deletions for ten minutes.
- That every store should take turns. Quiet stores that flush at different times count each other as superseded, and one then gave up its rows where it used to wait.
  A first mend let a store pass its turn and count that as a flush, so that others waited 30 s for it. And turns by a timer let a process that the cluster had refused
  put its name on an old store. The simulator found all three.
