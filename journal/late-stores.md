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
| the adjudicator has room for one lost store's transactions | at 20,000 a second it has. At 150,000 on twelve servers, [a silent node at east](runs/machines.md) made all three sites refuse requests until it was back, the adjudicator's node first. That is worse than borrowing was. A silent node at home, which has second copies, cost 396 ms. Now [only a share is handed over](bugs/silent-node-overloads-the-adjudicator.md) while the adjudicator is short of time |
| "the others are quick" can mean 3 ms | on a busy machine, or in the burst that the loss itself causes, they are not, and a dead store was waited for: 200 ms for a quarter of requests. A store that has answered nothing for four times as long as the others take now counts too |
| a late store is a slow machine | on busy cores each is late in turn, and roles wandered. It must be four times as slow as every other, on average |
| a statement that looks like a read is one | a function in it could write at the adjudicator. A reader of the code found that; a handed-over read is now made read-only (b647abc) |
