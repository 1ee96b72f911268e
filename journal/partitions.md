# Partitions

## The problem

Ferrolink keeps eight weeks of journeys, and `DELETE` removed rows a third as fast as peak adds them. A dropped table costs one commit, so old rows should lie in tables of their own.
But a fare must not get dearer for that, nor slower in the second when a partition comes or goes.

## The design

A partition is an ordinary table. Nothing below SQL knows of partitions.

| question | chosen | what lost, and why |
| --- | --- | --- |
| a read | one plan, by a key or an index that all partitions have. It picks them as it runs | a plan for each, as PostgreSQL has. That can use an index which only some have, but a read by key would no longer be one typed step |
| a write | compiled for each partition, in shared slots | one for all. Partitions may have checks, indexes and triggers of their own |
| bounds | ranges of encoded keys, for lists too. Pruning is the planner's own fitting of conditions to an index | a second way to reason about conditions |
| `ATTACH`, and a new partition beside a default one | [a survey](surveys.md), so writers go on | a lock for as long as the table is read |

None of those losers was built.

## What a write relies on

At first a statement [relied on](schema-checks.md) one definition for all of its table's partitions. That was safe, and we guessed that calls would hide its cost.
But each change sent back the requests that were on their way from a gateway, such as all transfers, and a period has several changes.

Now a statement that routes by key relies on the partitions that it has used. If a key goes to the default partition or to none, or if the statement scans or routes over 64 keys, it relies on them all.
The plan itself relies on a *provisional* twin of the whole definition, which only the adjudicator ignores. So a cached plan is never used with other bounds,
and no snapshot moves past a change under code that has yet to name its partitions.

`aged` at 10,000 a second, with a period of 5 s, on three nodes that shared four busy cores. One run each:

| a write relies on | east's p99 in the seconds of a change |
| --- | --- |
| all partitions | 315 to 330 ms in two of four |
| those that it used | at most 111 ms, as in every other second |

## The disk

A store's rows are sorted by bucket first, so a dropped partition is 256 slices. The files that they cover went at once, but those that they only cut were kept until half of their run was dead.
Now a *sweep* rewrites each file of which a sixty-fourth is dead, in its place, one sweep at a time. In an idle lab, a partition of 5 million rows was dropped in 75 ms, and its 209 MiB were back after 35 s.

## Runs

All were in a lab on four cores of a busy machine, whose disk others shared, and all passed their audits. None was at Ferrolink's rate.

`bench/line --cards 100000 --duration 15s` at `0c541d40`, in turn. `aged` had a period of 5 s, so its figures include an export in each, and the reads of last entries.

| | µs a commit, `peak` | `aged` | east's p99 above the floor in ms, `peak` | `aged` |
| --- | --- | --- | --- | --- |
| 3 nodes, 10,000 a second | 134, 132, 139 | 144, 136, 142 | 35, 33, 37 | **106**, 25, 28 |
| 9 nodes, 4,000 a second | 656, 698 | 726, 684 | 44, 39 | 60, 38 |

We did not find the cause of that 106. In the engine alone a fare takes 1.35 µs, and 1.7 µs on 30 or 1,000 partitions (`BenchmarkTap`).

| run | result |
| --- | --- |
| 340 s at 10,000 a second on 3 nodes, with periods of 30 s, of which two were kept | **Not held**: from second 294 all nodes found their disk slow, and requests waited for up to 8 s. After the first two minutes a store went up and down between 54 and 102 MiB. A node's memory still rose, from 674 to 764 MiB |
| 120 s at 2,500 a second on 6 nodes, with periods of 2 s, while a node, a site and then all nodes were killed, a site was cut off, and a node was paused | no request failed, 60 partitions were shed, and all copies agreed. Not held, since p99 was up to 4.6 s |
