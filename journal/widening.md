# What does a retry reserve, if it will want other rows?

## The problem

A retry reserved what its last try had touched. Whoever takes the oldest job wants another row each time, since its rival has taken the last one. So west lost
[170 tries in a row](bugs/retries-for-the-oldest-row-lose-for-ever.md). The passes of a statement that locks [did the same](bugs/for-update-of-a-queues-head-starves-the-far-site.md).

## The options

| option | verdict |
| --- | --- |
| Reserve the whole range of each scan at the first retry | Not built. Nearly all retries want the same rows again, and each would stop a queue's producers for nothing |
| Widen with the number of losses | Not built. In a long line a client loses because its turn has not come, and more would only make the line longer |
| Widen only after a loss with the reservation in force, and only in tables where the try touched what was not reserved | **Chosen.** Such a loss proves that the guess was wrong, and shows where |
| Make the added spans exclusive | Only as the last step. An exclusive span stands in line, so it holds up all lockers of its table while it rests, and one long-held lock keeps it waiting |

## The rule

| try | has reserved |
| --- | --- |
| 2 | what the first touched |
| 3 | also the ranges that its scans asked for, without limits and filters, and more than 10,000 rows that it only reads |
| 4 | the tables in which it has strayed |
| 5 | those of them whose rows it changes, exclusively |

A statement that locks takes the steps of tries 3 and 4 by itself (`txn/chase.go`). `SKIP LOCKED` and `NOWAIT` may not wait, so they keep their snapshot instead.

No message changed. An adjudicator of 0.1.0 grants these spans as it does those of any scan.

A stalled client keeps a wider reservation for one lease, and the next rests until the writers have had four fifths of the time. In a table that it only reads, the lease is 1.1 s, or 0.4 s in one message.
A transaction that needs longer there [gets 54000](bugs/transaction-without-a-lease-never-commits.md).

## What we guessed wrong

`TestEveryShapeOfRetryWinsAtEverySite` draws the form, the lock and the level of four workers, for eight ways to pick a row. Its first 160 seeds refuted four guesses.

- That a new row's key never matters. At `REPEATABLE READ`, an insert of `max(id) + 1` is checked for nothing else.
- That two tries of one transaction share a row. At that level they may share only the range that they asked for.
- That a rerun cannot starve. Under `spread` it takes a round trip, in which the next row is locked.
- That `NOWAIT` could reserve the range if that was free. It never is.

## What it costs

A connection that loses three different transactions in a row, which begin alike, is taken for one that strays. Its fourth keeps a table's writers waiting while it runs.
That lasts over a second only if they also [begin with the same read](bugs/slow-client-reserves-a-whole-table.md).
