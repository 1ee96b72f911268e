# Restoring to a moment

## The problem

Three sites keep a commit safe from any machine, and copy a mistaken `DELETE` to all of them in 70 ms. A backup undoes it, and loses all since. The commits in between are in the
logs, but only until those are trimmed. A first archive was written in ff22a13, and never reviewed. This one keeps its design, and mends what a review of it found.

## What is archived

Only the chosen options were built.

| option | |
| --- | --- |
| copy each log's files as they are closed, as PostgreSQL does | there is a log for each adjudicator of each epoch, on nine voters, and a file may end in commits above the cut, which never happened. A restore would have to know all of that, in every release |
| `tidewater.changes`, as SQL | it leaves out the catalog, indexes, sequences and refused names |
| **the commits in their one order, with all their writes**, read as the change feed is | a file is an interval of timestamps. A fail-over leaves no mark, and a gap is two names that do not meet |

The archiver is a command of its own, and not a node's role. So it needs no election, can sit on another machine, and all its state is in the files' names.

**The logs do not wait for it.** A replication slot in PostgreSQL keeps the log until it is archived, and is a well-known way to fill a disk. Ours are bounded by `history_mib`, which is then
also how long an archiver may be away. A fare takes about 100 bytes of log, so the default lasts about a minute at 150,000 a second. An archiver that has missed commits stops, and says so.

## How it is restored

| option | |
| --- | --- |
| load the backup, and replay the commits into the cluster | batches must then arrive in order. One that timed out and was repeated could land late, over a newer one. Damage would be found halfway, or need a pass of its own |
| keep each key's last write in memory | a day of peak is 13 billion commits |
| **fold the commits into a scratch Pebble, and merge that with the backup** | every key is loaded once, so the cluster's side is the restore that we had, in which any step may be repeated. A hot row costs one write |

The price is scratch room for all rows that were written since the backup, and that the new cluster's `tidewater.changes` does not have the old commits.

**One table** comes from the same stream of rows, with another id in each key. Its indexes stay behind: an entry's value is a key too, and an index may call a function that is gone.

| where its rows wait until all are there | |
| --- | --- |
| under an id that the catalog does not have, as in a whole restore | a backup that is taken meanwhile leaves them out, so rolling that forward gives half a table under its final name. What an interrupted restore leaves cannot be dropped |
| **in an ordinary table with a staging name** | neither can happen. A superuser can see it, and so each batch checks that it has not been changed |

## What the review found

| in ff22a13 | now |
| --- | --- |
| after `member abandon` the archiver went on, although it might hold commits that the cluster had lost. A restore would have mixed two histories | files and backups name the generation as well as the cluster |
| how far the archive reached was passed around in pings, and forgotten when all nodes restarted. An alert would then see no archive to be late | it is a row, as is the time of the last backup. That is one commit for each file |
| a time without a zone was taken as UTC, and any time as a timestamp, which wrong clocks can leave hours ahead | both are refused. Each chunk records that lead |
| a lock kept a second archiver out, which S3 cannot do | files may overlap, so two archivers are a way to lose neither |
| an archiver that was stopped dropped its last seconds | it first fetches all that was acknowledged |
| a backup from just before the archive's first file could never be rolled forward | a new archive reaches back to the last backup, if the logs do |

Our own first version fetched a file and then stored it. An outage of the storage of a minute would have ended the archive at peak. Files now wait in memory, up to 1 GiB, which is about 200 s of peak.

## Measured

`bench/archive 6000 3000000`, with all nine nodes, the load and the commands on 4 cores of a busy machine. Nothing was run at 150,000 a second.

| | |
| --- | --- |
| the servers' CPU for a commit, without an archiver | 537, 539 and 547 µs |
| with one, in turn with those | 543, 537 and 556 µs |
| the archiver's own CPU | 1.6 µs a commit |
| a new archive catches up on 528,465 commits | 1.5 s, or 357,000 a second |
| a commit in the archive | 35 bytes |
| rolling them forward, which fits in memory | 0.6 s |

For more than fits in memory there are only ff22a13's figures, of the same overlay: 2.8 µs a commit for 8 million, and 4.0 for 20 million. So an hour of peak takes about half an hour to roll forward.
They were 6.0 and 6.1 until its batches were made too large for the memtable, which has Pebble sort them instead.
