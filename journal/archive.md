# Restoring to a point in time

## The problem

Three sites keep a commit safe from any machine, and copy a mistaken `DELETE` to all of them in 70 ms. A backup undoes it, and loses all since. The commits in between are in the
logs, but only until those are trimmed.

## What is archived

Only the chosen options were built (784fdff).

| option | |
| --- | --- |
| copy each log's files as they are closed, as PostgreSQL does | there is a log for each adjudicator of each epoch, on nine voters, and a file may end in commits above the cut, which never happened. A restore would have to know all of that, in every release |
| `tidewater.changes`, as SQL | it leaves out the catalog, indexes, sequences and refused names |
| **the commits in their one order, with all their writes**, read as the change feed is | a file is an interval of timestamps. A fail-over leaves no mark, and a gap is two names that do not meet |

The archiver is a command of its own, and not a node's role. So it needs no election, can sit on another machine, and all its state is in the files' names. Its request for the next file
tells the cluster how far it has got, which gives status and the metrics the lag.

**The logs do not wait for it.** A replication slot in PostgreSQL keeps the log until it is archived, and is a well-known way to fill a disk. Ours are bounded by `history_mib`, which is then
also how long an archiver may be away. One that has missed commits stops, and says so.

## How it is restored

| option | |
| --- | --- |
| load the backup, and replay the commits into the cluster | batches must then arrive in order. One that timed out and was repeated could land late, over a newer one. Damage would be found halfway, or need a pass of its own |
| keep each key's last write in memory | a day of peak is 13 billion commits |
| **fold the commits into a scratch Pebble, and merge that with the backup** | every key is loaded once, so the cluster's side is the restore that we had, in which any step may be repeated. A hot row costs one write |

The price is scratch room for all rows that were written since the backup, and that the new cluster's `tidewater.changes` does not have the old commits.

## Measured

[In a lab](../bench/README.md#operations) at 12,000 a second, an archiver's cost is within the noise: 357, 340 and 364 µs a commit with one, and 351, 355 and 398 without. A commit takes 36 bytes.
Rolling 297,184 commits forward took 0.3 s, but those fit in memory. `BenchmarkRollForward`, on 4 threads of a busy machine, first took 6.0 µs a commit for 8 million and 6.1 for 20 million,
which is no faster than peak makes them. Over half was the memtable's skiplist. Batches of 16 MiB, which Pebble sorts instead, take 2.8 and 4.0 µs; the machine was far busier for the last.
So an hour of peak takes about half an hour to roll forward. Under `spread`, through 20 epochs of `tidewater check` with power losses and emptied
disks, all 17 tables came back row for row.

## What we guessed wrong

- That a node could note the archive's reach from any request. The first request names no timestamp, and the node chose one, so status showed an archive before a file existed. A test that
  killed the archiver at that moment found it begin anew, and not refuse.
- That a backup knew its own timestamp. It had the clock's reading just after, which is good enough for a message, and would have left out the commits in between. Its format is now 2, and one of format 1 cannot be rolled forward.
