# Merges that take turns, and do less

## The problem

The only long run at peak fell behind in its 25th minute, and nothing had recorded why. The first suspect was one rule: all runs were merged once the newer ones were as large as the oldest. It has no chance in it,
so all stores began those merges within seconds of each other, and by arithmetic one of about 4.6 GB fell in minute 23. At full size each node also wrote 70 to 90 MB a second, for 12 MB of log.

## Where the bytes go

| for each node at 130,000 a second, with 6 million cards | MB a second |
| --- | --- |
| the log, which goes to the redo file and then to its segment; taken as the quietest seconds | about 31 |
| the stores, before: the mean of the rest, and the worst second | 10, and 28 |
| the stores, now | 6, and 26 |

So in a short run three quarters are the log's. At full size the rest was about 50 MB. That run began just after a load, when the rule above fires most often. We did not repeat it.

## What changed

| change | why |
| --- | --- |
| **A merge of over 128 MiB works only in its node's turn.** Turns are those of the flushes, by the cluster's time: 9 s of each 27 in a site of three | each bucket then has a copy at rest, and each site two voters. A ratio drawn by chance only makes a clash rarer. A merge ends its table when its turn does, so it holds no version while it waits |
| **All merges together take from an eighth to half of a processor**, by [the budget](background-work.md). From 24 runs on they take more, and at 48 they neither rest nor wait | each used to have a pace of its own. The count of runs is the floor that keeps them finite |
| **All runs are merged only if a sample of 128 entries shows that two fifths are hidden** | the old rule bounds the room of overwritten rows, but new keys paid for it too |
| **A table among whose keys no other input has any is moved**, and a merge ends a table after 8 MiB of one bucket's part of one table | a partition that is no longer written, or a rising key, then costs nothing more. And its files go whole when it is dropped |
| **Above 32 runs, tiers are of four** | a read asks that many filters at once |
| **A tree of losers orders a merge** | the iterator's sorted list mispredicted most of its branches there |
| **A layer's records stay where they arrive**, and only their marks go to partitions | each was copied a second time, into memory that had left the cache |

## What each gained

Bytes written for each byte put, in `TestRowsAreRewrittenOnlyWhereThatGains`. It has 400 batches, and is exact.

| keys | without the sample and moves | with them |
| --- | --- | --- |
| new, at random | 4.35 | 2.84 |
| rising | 3.63 | 1.98 |
| rising in each of four buckets | 4.34 | 2.16 |
| the same 2,000 again and again | 2.73 | 2.59, with 2.04 times their room for 2.03 |

Seconds of CPU in `BenchmarkPeak -cards 3000000`, by profile, on a very busy machine. The first two ran side by side, and the third later, when it was calmer. So only the first pair compares.

| | applying | writing layers | merging |
| --- | --- | --- | --- |
| turns, the sample and moves | 2.9 | 5.2 | 5.6 |
| and the tree of losers | 3.0 | 5.2 | **2.7** |
| and records that stay | 1.3 | 4.1 | 1.2 |

A lab on 32 cores at 130,000 a second for 50 s, once each, in µs a commit for all six copies. The host was busy, and the later build has other changes too.

| | writing layers | merging | reads, which were mostly the sorting out of gathered writes |
| --- | --- | --- | --- |
| 0e25f433 | 4.8 | 7.9 | 4.0 |
| d0b1c3c6 | 4.1 | 3.7 | 1.8 |

**The aim of 5 µs for writing and merging is missed, at 7.8. Nor is it level.** A row is written once more each time that a store grows eightfold: as a layer and twice more in the first minutes,
and five times more with 170 GB. Cards stop at the tier that holds them all, and a partition's entries when it is no longer written. By that count the sum ends near 14 µs, or 13 with weekly partitions.

## What we guessed wrong

- That each batch should sample its own overwrites, as it does its removals. The manifest has no place for that, so a restart had to assume the worst, and merged the whole store. One sample of the runs needs no state.
- That entries rise. Their key begins with the card, so each batch lies among all earlier ones. Only partitions make them rise.
- That records which stay are free to sort. A hot row's versions have equal marks, and each comparison then missed the cache. A mark now says whether it has the whole key.

## What is left

- Reads do not go round the store that is in turn. They would lose its cache every nine seconds.
- In a site of eight a turn is an eighth of the time. With the load that each node has at peak, merges then keep up only above half of the budget, or with about 30 runs. That is by arithmetic.
- A node that is rebuilt writes each row about five times, since it gets sixteen buckets at once in chunks of 64 KiB and more.
- Whether the failure of minute 25 has gone is not shown. `bench/machines record` keeps what such a run needs.
