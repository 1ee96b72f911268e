# What grows with age

These are single runs of [an old cluster](../../docs/internals/workloads.md#an-old-cluster): `aged` at 8,000 a second, with a million cards, on three nodes that each have all rows. They shared three cores of a busy machine,
where the same run's CPU varies by a tenth.

| old entries | 8 million | 24 million | 72 million |
| --- | --- | --- | --- |
| a store, in MB and files | 379 in 56 | 996 in 126 | 2,749 in 318 |
| µs a commit | 176 | 183 | 190 |
| the most memory of a node, in MiB | 566 | 643 | 635 |
| seconds until a stopped cluster commits again | 0.9 | 1.0 | 0.9 |
| rows that were scanned to warm the adjudicator | 1.0 million | 1.0 million | 1.0 million |
| p99 of a card's last 20 entries, less that of a fare, at the worst site | 25 ms | 17 ms | 8 ms |

Eight weeks of Ferrolink are 7 billion entries, of which each of nine nodes has two thirds. That is 65 times the largest store above, so **the following is an estimate**.

| for each of nine nodes | with 7 billion entries | from |
| --- | --- | --- |
| disk | 210 GB of rows. Give it 400 GB, so that two nodes can hold all 310 GB while the third is away, beside their logs | 44 bytes an entry |
| memory | about 100 MB more than when it was new, beside `cache_mib`. The files' filters take 6 GB or more, and are read from the disk when they are needed | a summary of each file stays in memory, at 1/2,000 of its size |
| CPU | about 6 µs a commit more, over all nodes, than in the first minute | a row is written once more each time that a store grows eightfold, [at about 2 µs for each](../merges.md) |
| the time to rebuild it | 45 minutes at the full pace of 64 MiB a second, and 6 hours at the least. It takes about three hours of one core, so expect 1.5 to 4 hours | 24 million entries took 72 s, and 57 s of CPU, on the busy cores above |

## Bytes a row

One of Ferrolink's entries has five `bigint`s and a short text, and no index but its primary key. These are the sizes of a node's `store` folder in a lab:

| entries | bytes each, for one copy |
| --- | --- |
| 670,000, on 100,000 cards | about 33 |
| 5 million, on 60 million cards | 44 |
