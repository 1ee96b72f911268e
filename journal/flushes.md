# When stores flush

## The problem

At 3febc3f [a rough day](../bench/faults.md) had a p99 of 141 to 179 ms, and hand-offs that no trouble explained. The loss of a voter was felt in half of the trials, and that of a mere store was not.

A p99 allows 1% of the requests to be late, which in 13 minutes is 7.8 s of a site's traffic. So we counted in that unit: the requests over the target, divided by the rate.
In the simulator, where work takes no time, the six troubles at the adjudicator cost under 2 s in all, and one at another node at most 0.2 s. So the protocol was not the cause.

In a lab at 30,000 a second the same troubles cost 8 s. We had the nodes log each flush, compaction, collection and slow sync, and laid that beside the late requests.
After every hand-off, and every change of a voter, **all twelve stores flushed within one second**, for 0.2 to 1.2 s each. They did so through the epoch's checkpoint, in case a disk had been lost.
That also gave all of them the same number of files, so they compacted together too, for 1 to 2.3 s each. It came just when there was a backlog to work off. Once it made the new adjudicator a straggler, and brought a second hand-off and a second flush.

## The options

Seven troubles in 140 s, on 12 cores, one run each. [The runs](../bench/data/faults/turns.txt) are kept.

| option | seconds of traffic that were late, at east / central / west |
| --- | --- |
| all flush within a second of each checkpoint | 8.0 / 8.0 / 7.2 |
| in turns, and all twelve out of turn when any node comes back (not kept) | 3.6 / 4.0 / 3.2. By a mistake, those that owed an old checkpoint all flushed at once |
| **in turns, and out of turn only for a node that waits for it** (ccaffb2) | 2.3 / 2.6 / 2.1 |
| the same, once hand-offs had [an open cut](open-cut.md) (26bc7ec) | 0.9 / 1.2 / 0.8 |

The last three also have [the new rule for stragglers](late-stores.md#when-a-node-loses-its-roles).

Turns go by the cluster's time, so nobody has to hand them out. A round takes 30 s, and a site's nodes are as far apart in it as they can be (`frontier/flush.go`).

What makes it safe to replace one disk after another is that a restarted node does not serve until its site has flushed through the checkpoint, and that a drain waits likewise. Both still do.
So the stores put in a short round only then: that site's in 2 s, or all of them at half a second each. Where a site has a lone voter the log has few copies, and all flush within a second as before.

## What it costs

A restarted node may serve a second later, and a drain may end 5 s later. Pebble also flushes when its memtable is full, which no turn governs. Three or four nodes still do that together at times.

## What we guessed wrong

- That a random delay of up to a second spreads twelve flushes. Each takes a third of that.
- That the time to notice a slow node was the largest part. It is about 0.5 s, twice in a rough day.

## A store let go too soon

One seed in a million (5276377, at 6c4cf28) lost acknowledged commits. The logs had been trimmed, since west and central-1 had flushed. West lost its disk.
Central-1 was drained, and discarded its rows because central-3 had the same buckets on disk. But central-3's flush was older than the trimmed logs, and so was east's.
Both were killed before their turns, and 86 buckets were then nowhere. The rule was as old as the stores; turns leave flushes further apart.

A store now keeps a bucket until its successor has flushed as far as it has itself, which may take one more round (`TestStoreKeepsRowsThatItsSuccessorHasNotFlushed`).
A drain had the same hole, since an operator may then discard the disk. It is now complete only once the leaver has let go of its rows, and its neighbours put in a short round for that.
