# Doing without a store

## The problem

A site's rows are shared among its nodes, so nearly every gateway needs every store. At 4d04225 a dead one cost its readers 350 ms, and then a second round trip
for as long as they borrowed: a p99 of 170 ms on a floor of 70. One that was 60 ms slow was never avoided.

## Where the rows come from

| option | the wait | the price |
| --- | --- | --- |
| borrow them from another site | two round trips or more | nothing. Still the way for a site that has no copy left |
| hand the transaction over: send it unfinished, and let the adjudicator run it beside its own site's stores | one | the adjudicator's thread. It does not help at home |
| a second copy at home | one | twice the disk and twice the applying, in one site |
| **a second copy everywhere** | one | the same in all three |

We first used the two in the middle (45bf1e5), and handed reads by key over too (1eb9129). With 50 warehouses of TPC-C the cluster's disk grew from 17 to 30 GB, logs included.

**Hand-over failed at peak.** A transaction that lacks its first row took about 3.7 reruns and 2.7 fetches, over 11 times a fare, on the adjudicator's one thread. In a lab whose adjudicator was
made 45% busy, a store at east was cut off for 4 s, twice each (099e3b7), in ms:

| | longest wait | worst second, above the floor | refusals |
| --- | --- | --- | --- |
| all is handed over | 1,721, 1,814 | 1,447, 1,538 | 19,162, 23,599 |
| a share is | 227, 222 | 148, 148 | 0 |
| **second copies everywhere** | 126, 124 | 14, 13 | 0 |

So every site keeps two copies, and hand-over is deleted (bf1a1fe). We had guessed the price at 4% of a commit's CPU, from a lab with 3 million cards (3018610). With 60 million it was 20%, 244 µs
against 204, because compactions double. That cost belongs to the stores, and falls with theirs.

**Without room.** An upgrade doubles two sites' rows. A site begins only if each of its nodes has room for its share and a quarter more. A prediction alone fails where nodes share a disk, since each sees room for itself.
So the same sum is done while they copy, and the site goes back to one copy for an hour if it no longer holds. A site that has its copies keeps them on a filling disk: new rows are refused, as before.

Under `"home"` the copies stay in the site that has them. They used to follow the adjudicator after 30 s, which at 10 TB is hours of copying for a fault of minutes.

## When

No ping is quick enough. A gateway whose read is 6 ms overdue probes all stores of its site. A probe is late once every other store has answered its own, and it has taken 6 ms more than three times their usual.
That one comparison replaced three special cases, among them that "the others are quick" meant 3 ms, which on real machines they never were. Each gateway judges for itself, and a wrong judgement costs nothing.

- A probe waits for the prober's frontier, as reads do. Before, a store that was behind answered probes at once, and kept reads for up to half a second.
  That wait is left out of its average: a voter that stuttered made the stores that it fed look a quarter as slow as itself, and so kept its role.
- While one node is away the others are each late in turn. A site with second copies waits for a late store that has the last copy, unless it is sluggish.
- Keys that were about to be sent in the step that found a store late are taken back too. They had waited up to 450 ms, in a quarter of the trials.

The same averages tell control of a node that is slow: if its neighbours agree for a second, it loses its roles and fails `/readyz`.

## What we guessed wrong

| the guess | what happened |
| --- | --- |
| handing over is always the cheaper way | under overload every store is late, and all that work went to one thread. A surge that had committed about 110,000 a second committed 60,000. Now one store at most is done without |
| the adjudicator has room for one lost store's transactions | at 20,000 a second it has. At 150,000 on twelve servers, [a silent node at east](runs/machines.md) made all three sites refuse requests until it was back, the adjudicator's node first. That is worse than borrowing was. A silent node at home, which has second copies, cost 396 ms. [Handing over only a share](bugs/silent-node-overloads-the-adjudicator.md) ended the collapse, but not the waits |
| "the others are quick" can mean 3 ms | on a busy machine, or in the burst that the loss itself causes, they are not, and a dead store was waited for: 200 ms for a quarter of requests. Stores are now only compared with each other |
| a late store is a slow machine | on busy cores each is late in turn, and roles wandered. It must be four times as slow as every other, on average |
| a statement that looks like a read is one | a function in it could write at the adjudicator. A reader of the code found that; a handed-over read was then made read-only (b647abc) |
