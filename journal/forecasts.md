# Correlated subqueries fetch their rows in batches

## The problem

Reconciliations are written as `SELECT (SELECT sum(amount) FROM lines WHERE order_id = orders.id) FROM orders`. Each outer row paid a trip to a store
for the index, and another for the rows: 0.2 to 0.36 ms on a busy lab, where PostgreSQL takes 0.006. At a site that lacks rows each trip crossed between sites.
Only a join by a whole key was fetched in batches, and only rising lookups of a primary key were read ahead.

## The options

- **Turn the subquery into a join.** That changes which rows meet a condition that may fail, needs a rule for each shape, and reads a whole table for a few outer rows unless
  there are statistics, which only a client's read has. `EXISTS` does switch to a hash in that way. It stops at four million values, which a million lines pass. Not built.
- **Fetch through `Tx.Prefetch`.** It takes no spans, lists every key among the attempt's rows, and keeps only its last batch once those are full. The subquery's own small prefetches replaced that batch.
- **A forecast** (chosen). The outer rows are made in batches, under the same test of whether that could show as a join's. The first read of each subquery computes its key or span for each,
  and those are fetched in one round trip, and the rows behind an index in a second. They are kept below the attempt, as parts of its snapshot. The subquery then runs as ever:
  its own writes, its conflicts and its errors go the plain way, and a wrong forecast can only be wasted.

The first row always goes alone, and a batch is made only while a lookup is used by one row in 16. So a subquery in a branch that is seldom taken, a lookup that is read ahead,
and an `EXISTS` that ends at its first row cost nothing more. A batch shrinks to keep a forecast within 4 MiB.

## Figures

Nine nodes on a shared machine of 32 cores under a load average of 12, one run each, at east. There are 333,333 orders and a million lines. PostgreSQL 15 ran on the same machine with all in memory.
The old times are of 20,000 outer rows, scaled up. The last two lines have a million outer rows.

| seconds | before | now | PostgreSQL |
| --- | --- | --- | --- |
| a sum in the select list, by an index | 120 | 6.9 | 2.4 |
| the same in `WHERE` | 90 | 6.4 | 2.0 |
| the same as `LATERAL` | 71 | 6.1 | 1.8 |
| `LATERAL … ORDER BY id DESC LIMIT 1` | 43 | 4.4 | 2.0 |
| a sum by a prefix of the primary key, in its order, which is read ahead | 3.9 | 2.8 | 0.63 |
| one row by its key | 75 | 4.1 | 2.4 |
| a sum by a prefix, in no order | 95 | 9.7 | 4.6 |

So it is 1.7 to 3.3 times PostgreSQL, and 4.4 times where the stores' wide scan is the cost. Fetching and computing take turns; to fetch the next batch meanwhile might gain a third.

## What is left

Only a subquery's first table is forecast, and not one that is partitioned unless its key names the partition. Nor is a lookup in a function's loop, or under `FOR UPDATE`.
