# Doing without a store

## The problem

A site's rows are shared among its nodes, so nearly every gateway needs every store. At 4d04225 a dead one cost its readers 350 ms, and then a second round trip
for as long as they borrowed: a p99 of 170 ms on a floor of 70. One that was 60 ms slow was never avoided.

## Where the rows come from

| option | the wait | the price |
| --- | --- | --- |
| borrow them from another site | two round trips or more | nothing. Still the way for scans and interactive transactions |
| **hand the transaction over**: send it unfinished, and let the adjudicator run it beside its own site's stores | one | the adjudicator's thread. It does not help at home |
| **a second copy at home** | one | twice the disk and twice the applying, in one site |
| a second copy everywhere | one | the same in all three. It is a setting, for sites that scan |

We use the two in the middle (45bf1e5). Reads by key are handed over too (1eb9129), and logged like a transaction that declines. With 50 warehouses of TPC-C
the cluster's disk grew from 17 to 30 GB, logs included.

## When

No ping is quick enough. A gateway whose read is 6 ms overdue probes all stores of its site, and does without the one that has not answered in 6 ms more. Each gateway judges
for itself, and a wrong judgement costs only some work. The same averages tell control of a node that is slow: if its neighbours agree for a second, it loses its roles and fails `/readyz`.

## What we guessed wrong

| the guess | what happened |
| --- | --- |
| handing over is always the cheaper way | under overload every store is late, and all that work went to one thread. A surge that had committed about 110,000 a second committed 60,000. Now one store at most is done without, only while the others are quick, and not while the adjudicator has a queue |
| the adjudicator has room for one lost store's transactions | at 20,000 a second it has. At 150,000 on twelve servers, [a silent node at east](../bench/machines.md) made all three sites refuse requests until it was back, the adjudicator's node first. That is worse than borrowing was. A silent node at home, which has second copies, cost 396 ms. That reopened the choice: see below |
| "the others are quick" can mean 3 ms | on a busy machine, or in the burst that the loss itself causes, they are not, and a dead store was waited for: 200 ms for a quarter of requests. A store that has answered nothing for four times as long as the others take now counts too |
| a late store is a slow machine | on busy cores each is late in turn, and roles wandered. It must be four times as slow as every other, on average |
| a statement that looks like a read is one | a function in it could write at the adjudicator. A reader of the code found that; a handed-over read is now made read-only (b647abc) |

## A second copy everywhere, after all

The forwarded work is one site's fares that touch a quarter of the buckets: about 40,000 a second at peak, each run from the start on the adjudicator's thread, with its fetches.
We weighed three ways out.

| option | | |
| --- | --- | --- |
| bound the share, and read the rest from another site | not built | it ends the collapse, but those requests wait two round trips or more, until the store is repaired |
| have the adjudicator pass forwarded programs to the other nodes at home, for their first attempt | not built | free while all is well, but a third way to run a transaction, and no help to interactive ones |
| **a second copy in every site** | a setting already, and the default from e2f11bb | a wrong judgement of a store then costs nothing, whatever the load or the kind of transaction |

We had put its price at 7% of CPU for each further site. In a lab it is about **4% for both**, because a gateway now finds half or two thirds of its rows on its own node. In µs a commit, at 3018610:

| | at home only | everywhere |
| --- | --- | --- |
| lab, 50,000 a second, 3 million cards, 3 nodes a site | 228, 210, 197 | 234, 212, 228 |
| the same, 4 nodes a site | 234, 222, 223 | 225, 222, 236 |
| twelve servers that lost up to 3 cores each to their neighbours, 90,000 a second, 60 million cards (a5df5c7, one run each, no audit) | 271 | 283 |

Each site holds its rows twice, and loading 60 million cards took 77 s against 64.

**That 4% was a wrong guess for full size.** We chose on small data and one noisy pair. [A later pair](../bench/machines.md) at 150,000 a second with 60 million cards gave 244 µs against 204, which is 20%.
There two fifths of the CPU is Pebble's, and second copies double its compactions. With copies at home only, that site was overloaded all the same, so we have kept the default. [Larger memtables](store-cost.md) have since halved that cost.

## Judging a store against its neighbours

On real machines the adjudicator once kept its role though it was 60 ms slow. The rule that "the others are quick" meant 3 ms, which they never were there. That was the third
special case in one place, so we replaced them all (e2f11bb). A probe is late once every other store has answered its own, and it has taken 6 ms more than three times
their usual. A node was then a straggler if a tenth of its probes were late, and three times as many as any other's, which also catches one that is stopped for 50 ms in every 150.
Probes now wait for the prober's frontier as reads do, so a store that is catching up is late too. Before, it answered probes at once and kept reads for up to half a second.

On twelve servers at 90,000 a second, a node that was 60 ms slow then lost its roles in about a second, twice, and an adjudicator that stuttered in 0.9 s. But on those noisy machines the
adjudicator also moved twice in ten seconds although we had done nothing to its machine, at 0.5 s a time, and only its third move, for a fault, reached the quietest machine of its site.

## When a node loses its roles

That rule only compared, and never asked how late. A node that was 12 ms slow lost its roles, and so did an adjudicator that was busy with a flush. Seed 4307774 found a straggler in a run with no fault.
Avoiding a store is free, but a hand-off is not, so the two now have separate rules (21eb509, `store/straggler.go`).

| option | |
| --- | --- |
| wait longer than 0.5 s | not built: a node that is really slow makes every commit late for that long |
| average how late its answers are | not built: 50 ms in every 150 averages under 10 ms, like harmless noise |
| **count the tenths of a second in which it has stalled**, which is a probe 15 ms later than late | 5 of the last 16 make a straggler. Each in which a neighbour has stalled in the last 6 s adds one, up to 10 |

In the simulator a slow adjudicator now costs 0.64 s of traffic, for 0.79, and a halting one 0.36, for 0.39. Just after a neighbour's trouble, a slow node is found in 1.3 s and not 0.7.
A node that is catching up is not counted.

We could not show a gain on busy cores. Beside 24 processes that took the processors in bursts, neither rule moved a role in 135 s. [Ten calm minutes](../bench/data/faults/turns.txt) had no change either.

On twelve servers, one machine that lost up to 2.6 cores was a straggler 12 times in a few minutes. It mostly had only a seat in the council, which it lost and regained each time. It now keeps a site's last seat,
and for ten minutes is the last choice for a standby (26bc7ec). A standby that is merely the noisier of two is still not replaced.

## Two more causes of row 1's misses

**A late store with the last copy.** While one node is away, the others are busier, and each is late in turn. A gateway then went without both copies of a sixth of the buckets. At home it read them from east, for 70 ms more,
and elsewhere it forwarded them to the adjudicator. A site with second copies now waits for such a store, unless it is a straggler (038fcae). This and [the flushes](flushes.md) may be why the loss of a voter
overloaded all sites at 120,000 a second, and that of a store did not. We have not shown that.

**Two or three requests waited up to 450 ms** in a quarter of the trials. They were all due in the same millisecond. Their keys were about to be sent in the step that found the store late, and only those already sent were taken back (6ddeb9f).
