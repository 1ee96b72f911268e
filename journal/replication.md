# One stream for all sites, by PostgreSQL's protocol

## The problem

`tidewater.changes` gave the order as JSON, to those who wrote a program for it. A back office has a PostgreSQL, or a tool that reads one. It also needs a first copy that
fits the stream, old rows, and a place that is remembered for it.

## The design

| question | chosen | what lost, and why |
| --- | --- | --- |
| a position | the commit's timestamp | an offset in a log. Each epoch has other logs, and an epoch may have several |
| a slot | a row, with a lease of 4 s. Its reader costs one to ten small commits a second | a record in the council, which is for rare changes |
| what a slot holds back | the logs, within the tenth of a disk that an absent node may take, and for 12 times `history_age`. Each node reads the slots and the archive's mark once a second | nothing, which was built first: [a reboot lost the slot](bugs/reader-is-lost-in-a-minute.md). No bound on age: an archive's mark cannot be dropped |
| unique values that pass between rows | [a deletion and an insertion](bugs/swap-stops-a-subscriber.md), but for one row of each table | sorting the updates, which needs old rows, and fails for a swap |
| what was published at a commit | each table's definition lists its outlets, and the feed's former definitions keep them | the present catalog: a reader that is behind would miss the rows of a partition that has been detached since. A copy of the catalog in each slot: megabytes for each confirmation after a schema change |
| old rows | the deletion of keys that never were, and that hold the old value in parts of 4 KiB. Savepoints, reruns, spills and pieces need no rule for them | a field of each write, which touches all of those. A shadow table, in which deleted rows would stay for ever. Reading the stores, which keep old versions for seconds |
| old rows of commutative updates | such a table has no deltas, and is run again | having the adjudicator log the value that it adds to: it knows no tables |
| old rows of a large commit | a second pass over its pieces, in step with the first | a map of them, which is as large as the commit |
| a rewrite | not sent, and its transaction may not write the table afterwards | a truncation and insertions, as in `tidewater.changes`. A subscriber refuses to truncate a table that a foreign key leads to |
| the connection | the session's own goroutine sends in turns, and reads between them | a second goroutine, which would share the socket, the draining and the cancelling |

No other loser was built.

## Measured

On four cores of a busy machine, which three nodes, the load and the reader shared.

| | |
| --- | --- |
| encoding a commit of three rows (`BenchmarkPayment`) | 1.15, 1.18 and 1.49 µs |
| one reader catching up on 494,689 commits of `peak`, of 336 bytes each on the wire, with no other load | 439,000, 542,000 and 580,000 commits a second |
| two commits of a million rows, one with old rows, 512 MB on the wire | 2.9 s; the node grew from 412 to 721 MB |
| beside 15,000 commits a second, from a commit's timestamp to a reader at east, by clocks that differ by up to 40 ms | p50 70 ms, p99 93 ms, at most 148 ms |

That run held its rate. One of its targets was missed, reads at central by 1.1 ms, and it was not repeated without the reader. No reader has run beside 150,000 commits a second.

## Wrong guesses

- Each change first had the position of its commit, less the changes still to come. Debezium resumes after the first change that has the position which it stored, so a large commit
  that reached back over a small one could have lost its first rows. Hence the stripes in `sql/replication/positions.go`. Two large commits can still overlap. That was found by reading: Debezium itself has not been run.
- A test of a lost slot wrote far more than `history_mib` and waited for a minute in vain. Logs are also kept until the stores have flushed them, so the retention is a lower bound.
- A planted bug that gave the tables that log old rows their deltas back passed 243 seeds, and a script. It is no bug: whoever overwrites the row first logs the same old value, and so writes the same key, which is a conflict.

## Within one large commit

The feed, the slots and the archiver all read a commit through `Commit.Parts`, a few megabytes of pieces at a time. A stream sends keepalives between those, and the archiver writes each to a draft on disk.
A reader that is cut off begins the commit anew, as in PostgreSQL, since neither the protocol nor an archive's file has a position within one.

Values never gather in memory, and from format 11 [a journal](every-change.md) replaces the first two of what follows. Three things that a slot keeps grow with a commit's rows, of which there may be 10 million. The figures are from the sizes of the types. Only the first was [measured](bugs/slots-memory-grows-with-a-commit.md), at 85 bytes.

| what | when | for each row |
| --- | --- | --- |
| `steps.rows` and `heirs` | rows have passed unique values to each other | 60 to 110 bytes, for those that changed one |
| the rows of events | the commit has [events](bugs/commit-gives-a-renamed-table-one-name.md) | about 26 bytes |
| the first writes after a table was published | it was written before that too | about 13 bytes |

That is in no budget, since a slot could never pass a commit that exceeded one. To bound it, the steps would have to be sorted on disk by row, merged with the net changes, and sorted back.
