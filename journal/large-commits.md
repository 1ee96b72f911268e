# How does a large commit keep out of the others' way?

## The problem

Commits of 100,000 rows, one after another, gave other clients a p99 of 0.46 to 0.52 s, and 0.62 to 0.80 s on hot rows. It is 0.23 s without
them, and `tidewater check --hostile` allows 0.30. We timed every step of a core, and every write to a link, of over 3 ms. Nine nodes on 8 cores:

| where all later commits waited for 3 MB | ms before | ms after |
| --- | --- | --- |
| the request, on its gateway's link | 75 to 84 | 0 |
| the adjudicator | 74 to 90 | about 19 alone in `BenchmarkLargeCommit`, less the slices; it was 43 |
| the entry, on the links between sites | 60 to 66 | 0 |
| a sync at home, and one elsewhere | about 10 each | the same |
| making the feeds; answering a reader of the change feed, on the same core | 15 to 60; up to 57 | 7 to 21; under 6 |
| decoding and applying | 15 to 45 | 15 to 45 |

No one step was to blame, which is why sending such commits one at a time had gained so little.

## Options

- **Pace them.** To touch under 1% of requests, one could go every 20 s. That is no database to load.
- **Fragments in the log,** with a last record that commits them. That takes the syncs and the feeds out of the way too. But a commit would no
  longer lie in one entry, and trimming, a store's restart, a voter's gap, the takeover, the change feed and the archive all count on that. Not built.
- **Send the bytes ahead, as a cache** (b3b3615). The gateway sends the keys to the adjudicator, and the writes to each voter, in the stream that gives
  way. The request then names them, and the entry travels without its end. The sender compares the bytes, and a receiver that lacks them asks for the
  whole entry. So no rule of the protocol changes, and nothing on disk. The simulator does this to ordinary requests in 8% of its runs with faults.

| `--hostile=large-commits`, one run each, 8 cores | p99 in s | on hot rows |
| --- | --- | --- |
| before | 0.52 | 0.80 |
| bytes ahead (b3b3615) | 0.26 | 0.29 |
| feeds without decoding (37a3a77), memory at once (8ab81ae); three runs | 0.25, 0.23, 0.24 | 0.32, 0.29, 0.33 |
| the check in slices, the history indexed beforehand (7edae1a) | 0.23 | 0.24 |
| 6427ecd on 32 quiet cores of another machine | **0.30** | **0.34** |

The first and the last run had their data on a disk that all nine nodes shared, and the others in memory, which flatters them. The last two had only 2 and 3 large
commits in their four seconds. **The target is still missed.** What is left is in the order for good unless a commit is cut into fragments, which is the next design to build.

## What it costs

The loader. Its commits take about 1 s where they took 0.45, since the stream that gives way opens slowly. A node's large commits therefore queue in order,
and to move up counts as progress, or several loaders would get 53000.

## What we guessed wrong

- That decoding was most of the adjudicator's time. Half was slices that grew by copying, and in a live cluster half again was cache misses in old generations of the history.
- We suspected a resend that waits a second a megabyte of the stalls of 5.4 s. We never saw one. A lost entry is now sent again at once if it is abridged.
- The cache fails silently: when updates came to carry their column masks in the log, the gateway's bytes no longer matched, and large updates would just have been slow again.
