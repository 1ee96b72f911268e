# How a read waits for a complete snapshot

## The problem

A store must not answer at timestamp S until it has every commit up to S, from every log. And a fresh read
must pick an S that covers everything acknowledged anywhere. The first is completeness, and is this page; the
cost of the second is measured in [fresh-snapshots.md](fresh-snapshots.md).

## How others do it

Aurora DSQL's adjudicators promise, by heartbeats through their journals, never to commit below a time, and
storage waits until all have passed the read's. CockroachDB's closed timestamps are the same promise for one
range, and trail by seconds, so they serve only stale reads. FoundationDB gets a read version from its
sequencer and confirms with the logs that the generation is still live; a storage server that is behind waits.

We take DSQL's promise and FoundationDB's confirmation.

## What we chose

**Subscriptions are by timestamp.** A node asks any holder of a log for "everything above T, for these
buckets". Live traffic, catching up after a restart, borrowing from another site and a gateway's outcomes are
then one mechanism (`frontier/source.go`), and a store's only state is one timestamp, written with its rows.
An old disk is simply a store that is behind.

**The leader syncs before it sends.** The first design had the leader send at once and advertise its synced
index afterwards, so that the two syncs overlap. We chose the serial order: then any entry on a follower's disk
is in two sites, with no further message, and Raft's plain `Ready` loop is enough. It costs one sync of latency
(0.3 to 0.8 ms on the design's prototype), and a slow disk at the leader stops the log until control moves it.
We did not build the overlapped form, so its gain is an estimate.

**Freshness asks all voters, and takes the first two.** The first design asked the leader, and completed the
majority with the asker's own voter. But every acknowledged commit is on two of three voters, so the higher of
*any* two answers covers it. That needs no special role, and finds the fastest link by itself when one is slow.

## Measured

At b9fe4dc, nine nodes, `peak` at 50,000 a second, three runs: reads had a p50 of 76.3 ms at east and central
and 115.7 at west, against floors of 70 and 110. Up to 4 ms of that is waiting to share a question.

## What we guessed wrong

- A holder that was silent for 600 ms was left for another. One commit of 100 MB is silent for longer than
  that, so the subscriber went from holder to holder and never got it. The wait now doubles (e138095).
- "The holder lacks it" first meant "rebuild the store". During a fail-over every sealed holder lacks what
  comes next, so holders now say whether it is *gone*, or only not there yet.
- That the nearest holder is the best. A voter feeds only what it has synced, so one with a slow disk delayed its whole site until it had been silent for
  long enough. Such holders now come last (0d1d984). With central's disks 2 s slow under `spread`, its longest commit fell from 3.4 to 1.7 s, in one run of each.
