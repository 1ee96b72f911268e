# Keeping heirs warm, and roles off starved nodes

## The problem

[On twelve machines](runs/machines.md) with 60 million cards, a table of rows took three minutes to fill, and a cold adjudicator decided 57,000 to 93,000 a second. Yet a standby that was slow for 1.4 s lost
its place and its rows for good, the adjudicator went home 13 s after home was back, and one successor in five was taken for silent, because a datagram took 53 ms.

## The rules

The load is *heavy* for 30 s after the cluster has made 5,000 commits a second.

| rule | gain by itself, in the simulator |
| --- | --- |
| A node's status gives the size and state of its table. A settled node with a quarter more rows than its site's heir takes that place. If its table is behind, it first gets the third vote, by which it fetches the log | a standby that was slow or cut off for 12 s has its place back 5 to 7 s later |
| A table that is behind is kept for up to two minutes, and not 10 s | it then succeeds with no miss |
| Under a heavy load the adjudicator goes home once the heir there has had nothing to load for a second, and home's nodes have caught up, or after ten minutes. The standby stays beside it meanwhile | it goes home with no miss, and a fail-over meanwhile goes to the warm standby |
| Under a heavy load the least silence is 60 ms, and 120 for 5 s after a hand-off, in which a successor is not judged slow either | stalls of 45 and 100 ms change nothing. Real silence ends the epoch within 160 and 220 ms |

## What we did not build

- **Warmth as a share of the adjudicator's rows.** After some hours most of those are rides that nobody reads, so a small database would wait minutes for nothing.
- **Warmth as the heir's hits on the sample.** A sampled card has mostly been written since, and so is found whatever the table had.
- **Warming home by making it the standby at once.** For minutes the adjudicator would have no quick successor.
- **A third heir**, so that the next standby is warm too. Each commit would cost more. So a second loss within three minutes of the first still meets a table that is part full. [It has since been built](second-loss.md).

## Starved nodes

The kernel lets a thread that has slept run at once, so control's timer need not see that the busy threads wait. A node now adds up its threads' waits for a processor, and the time that its host has taken.
It is starved if it waits longer than it runs, lacks 0.4 processors, and uses under half of those that it may. The last spares an adjudicator that fills three cores by itself. Half a second of that makes it
a [straggler](noticing.md), if half of its neighbours are busy enough to know that they are served. With nine real nodes on three cores, an adjudicator that shared a fourth with eight busy loops kept its role, as that rule wants.

We did not count a timer's short delays. Go's own scheduler makes those on a node whose cores are all busy. So stops of under 45 ms are still left to the stores' probes.

**A wrong guess:** that a standby which is stopped for 300 ms in every 350 could give up its own roles. It leads the council, and was stopped between its proposal and the answers.

## Seen on the way

With one node a site, east emptied and copying behind a link of 8 Mbit/s, and central then killed, west took 10.6 s to begin the next epoch. Its clients lost their row locks. We ran that once, and did not find what the hand-off waited for.
