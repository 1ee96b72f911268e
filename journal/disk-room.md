# Who may take the last room of a disk?

## The problem

New rows are refused once a disk is down to its reserve. On disks of 400 MiB that was not enough. With rows of 1 KB, inserts were refused at 315 MiB.
The fifth `DELETE` of 20,000 rows then got 40003, and no write went through again.

Pebble had memtables of 64 MiB, ten of which gather before a compaction, and a first level of 512 MiB. So one compaction could rewrite the whole store, beside a
reserve of 100 MiB. On a full disk it waited for room, as every write does, and kept its unfinished output meanwhile.

## What was done

| change | what it is for |
| --- | --- |
| A memtable is 1/512 of the disk, from 2 to 64 MiB. Tables and levels follow | A compaction is small beside the reserve. From 32 GiB up nothing changes |
| The reserve has 1/32 of the store more | A compaction of the last levels takes about eleven tables, which grow with the store. This is by reasoning: no large disk was filled |
| A compaction is cancelled before it takes the last 1/32 of the disk, or 256 MiB | Whatever the estimates miss, the logs and flushes can go on |
| A store that is short of room flushes every 3 s, and keeps unpinned layers for 3 s, in place of 30 | The logs cannot be trimmed before a flush, nor old versions dropped while a layer has them |
| It then rewrites itself, a few buckets at a time, once the snapshots that hold deleted rows are closed | Pebble compacts when writes fill a level, and writes are being refused |

With all of them the same disks took 220,000 rows, and gave the room back after `DELETE`, `TRUNCATE` and `DROP`. They were not measured one by one.

## What failed, and what was not built

- **A pass of one bucket at a time** took over 40 s for 150 MiB, since each step flushes and syncs. Steps of the size of the first level took about 10 s.
- **A manual compaction leaves the last level alone**, unless something comes down on it. A deleted row is a short value to Pebble and no tombstone, so both versions can lie there for
  good if a snapshot was open when they met. Each step therefore deletes two keys that no row has, at the ends of its range.
- **Tables that always end at a bucket's bounds** would prove a bound on each compaction. But every flush would make and sync dozens of files. Not built.
- **A deleted row still takes room for ten minutes**: its key, and the key again in the queue of expiries. To delete very narrow rows can take more room than it frees, until then.
  We left that to a warning in the manual, and [it stopped a cluster](bugs/narrow-deletes-fill-the-disks.md). Such deletions now have a share.
