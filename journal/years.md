# What gets worse with time

## The filter of absent keys

Each fare must learn that its entry is new. The adjudicator's Bloom filter took 16 bits a key, and an eighth of the table's memory. On 32 GiB that lasted for about 22 minutes of peak.

| option | |
| --- | --- |
| fewer bits, or more memory | puts it off. Seven billion keys take 9 GB at ten bits, and no filter of random keys can do much better |
| the highest key of each card | costs memory for each card, and fails when senders have counters of their own. Not built |
| the highest value of the last column | fails with two senders, and for requests that overtake each other. Not built |
| **Bloom filters for the newest keys, and zone maps for the rest** | chosen |

Each large layer has an outline of its keys: a zone map of their columns, and one of those after the first. When memory runs out the oldest layer is retired, and its outline joins those of earlier ones.
A zone is all the keys with one prefix, and has the bounds of their next eight bytes. So a look-up is one probe of a small hash table, and a full map makes room by shortening its prefixes.

`BenchmarkFilter -keys 1000000000` has eight senders whose requests overtake each other, and the 410 MiB that filters then had on 32 GiB. In one run on a busy machine:

| million keys | 100 | 200 | 300 | 600 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| new keys that miss | 0.29% | 0.48% | 0.41% | 0.41% | 0.41% |
| MiB | 260 | 388 | 376 | 381 | 380 |

In a second run a key took 0.3 to 0.5 µs to look for and add, of which outlines took 0.1. At first 1% missed, since each small layer let as many through as a large one. Those are now filled by half.
Single batches took 30 to 70 ms in that run. We had guessed that to join 16,384 zones takes 1 ms. It took 5, and was done a byte at a time. The width is now found first, and a map has 4,096 zones.
The longest batch of 25 million keys then took 15 ms. The larger runs on this page were made before that change.

Reading the code showed two more faults. [A complete filter was scanned again each hour](bugs/filter-is-scanned-again-each-hour.md), and the filters of old partitions kept the memory that a new one needed.

## The stores

`BenchmarkPeak -cards 50000000`, once, with a cache of 512 MiB and so 125 million rows: a fare still took 1.9 µs for one copy, as with 4 million cards. But a get took 17 µs where it had taken 7 to 9, and an absent key 18 for 5,
and over a third of that went on loading what the cache lacked. So the cache now follows the machine's memory.

A merge now waits for six to ten runs, by chance, so that stores with one load do not all merge together. One of over 128 MiB takes an eighth of a processor, where it took a third, unless there are over 32 runs.
None of these three changes was timed by itself, or against the build before.

The audit kept a number for each card and site, which is 7 GB at 300 million cards. It now keeps only those that are not 0.

## Whole clusters

Nine nodes on 32 cores, with 3 million cards and `--history-mib 256`. Each was run once, and passed its audit. Waits are in ms, as east / central / west.

`bench/old 100 3000000 80000` sends 80,000 a second for 30 s:

| old entries | µs a commit | p99 | the audit |
| --- | --- | --- | --- |
| none | 124 | 127 / 113 / 148 | 4 s |
| 100 million | 150, or **1.21 times** | 164 / 119 / 153 | 69 s |

The second run began as the load ended, so it may include that load's merges. Its largest node had 8,960 MiB, which fits a table of rows that keeps a load while it has room.
An earlier try on four cores was stopped for want of disk, as its three stores grew from 11 to 14 GB during the second run or its audit.

`aged` was **held** at 100,000 a second for 165 s, with a period of 15 s and two kept, at 151 µs a commit. It was not on target, and no higher rate was tried. It shed 11 partitions, each within 4.1 s.

| from the 60th second, all nodes together | least | most |
| --- | --- | --- |
| memory, MiB | 8,061 | 8,421 |
| disk, MiB | 4,944 | 5,986, with no trend |

Requests had a p99 of 158 / 158 / 198, all reads 209 / 210 / 249, and a card's last entries **239 / 242 / 274**. So that aim is missed.

## What is left

- Random keys, such as version 4 UUIDs, have no outline. Once their filter is full, each insert reads a store, as before.
- A node that has lost its table of rows scans half a million keys a second for the filter. That is nine minutes for 270 million, and four hours for 7 billion in one table. [Stores have since kept outlines with their files](misses.md).
- `COPY` and index builds are no faster. On four cores, `bench/bulk` with 3 million rows did 194,000 a second for a `COPY` with an index, 314,000 for an index and 98,000 for a unique one.
