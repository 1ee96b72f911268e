# Storage, log and interface

## The libraries

| for | chosen | instead of | because |
| --- | --- | --- | --- |
| rows | Pebble | a B-tree, or RocksDB through cgo | keys are hashed, so writes are random; it has snapshots, range deletion and a file system that we can replace |
| logs | etcd's Raft, on our own segment files | hashicorp/raft; entries in Pebble | it does no I/O, so it runs in the simulator; a log that is only appended and trimmed needs no compaction |
| clients | PostgreSQL's protocol and parser | an API of our own | stock drivers, and a second opinion on every answer |

Pebble has since given way to [sorted runs of our own](sorted-runs.md). The layers below have stayed.

## The problem: old versions

A transaction may read a snapshot that is five minutes old, and each site takes 450,000 row writes a second.
Pebble has no compaction filter, so it cannot drop old versions by itself.

| option | cost |
| --- | --- |
| the timestamp in the key, as CockroachDB has it | every update is a write and later a deletion, found by a sweep; a read is a seek. The design's prototype measured 6 to 7 µs a write and 14 µs a read |
| recent versions in memory, as FoundationDB has it | one write and a point read, but transactions last only as long as the memory: 5 s there |
| **layers: a Pebble snapshot each second, plus that second's writes in memory** | one write for each key each second, and a point read. A long transaction pins one layer, not all since |

We built the third (fc86177), and did not build the first, so the comparison rests on the prototype's figures.
In a profile of `peak` at 50,000 a second (08efd26, 2 million cards, 20 s, a busy machine) writing layers took
9 µs a commit, for nine row writes over three sites and without compaction. Reading Pebble took 34 µs a commit,
about 10 µs a read. Sixty million cards loaded in 46 s on twelve machines.

**What it costs.** A store that restarts has lost its layers, so an open transaction reads on at another site,
or gets 40001 if none has them. Gateways must tell the stores which snapshots are open. A scan walks the
second's writes to its table and bucket, since they are not sorted.

## What we guessed wrong

- That reads would be bound by Pebble's files. Half of their time is in its memtable's skip list.
- That Go's maps were good enough to index recent writes. At 150,000 a second they were 1 µs of the
  adjudicator's 5.5 a commit, nearly all cache misses, and gave way to an open-addressed table (9c665c3).
- That removing log files needs no sync. The simulator brought an older one back after a power loss, and the
  restart stopped reading at the gap (5f79cbd).
- That a table's rows change only by writes to it. The stores discard those of a table that is dropped or truncated. A late
  check then read one as absent, the gateway's cache kept that, and a reader with an older snapshot was told that the row
  did not exist. A drop now counts as a write. Review found it; no check drops a table under an open reader.
- That an answer which is late is lost. A site that came back over a link of 5 Mbit/s asked again for a 5.7 MB commit every few
  seconds, dropped each copy as it arrived, and had nothing after 52 s. Using late answers got the commit there, but the
  copies still filled the link for over 52 s. The transport now says when a large frame is trickling in, and nobody asks again
  meanwhile (cf4b7b4): 19 s, where the link allows 9. Three nodes and 57 MB at 40 Mbit/s took 36 s, where it allows 12.
  Each is one run, on a busy machine.

## Writes gather before they are sorted

With entries every 2 ms, a feed has a write or two for each of some hundred partitions, and all have left the processor's cache since the last. So writes are now appended to one buffer.
They go to their partitions at 1 MiB, when the layer ends, or when anybody reads it. Seconds of CPU for applying 300,000 fares, in turn, on a very busy host:

| | straight into partitions | gathered |
| --- | --- | --- |
| while a sixth of the fares read the stores | 2.0, 2.0 | about 2.6 and 1.7 |
| with every fare a call, and spot checks | 2.16, 2.05, 2.27 | 1.42, 1.34, 1.49 |

That is 2.5 µs a commit there, and nothing while stores are read all the time. A trial kept each feed's own bytes for up to a second, which saves a copy and some decoding.
But it needs a second decoder, and its first read after a pause sorts a whole second while commits wait.
