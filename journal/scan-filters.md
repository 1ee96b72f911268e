# Checking a scan by its filter

## The problem

`UPDATE herd SET n = n + 1 WHERE pen = 7`, with no index on `pen`, counted as a read of the whole
table. It conflicted with every write to it, and over 512 rows it could not be run again beside the adjudicator.

## The options

The first design (`c4a6456`) gave the scan the query's own compiled condition, and a hash of it. That would have let a rerun
use the few rows that matched, but no adjudicator could test a *write* against it, so we dropped it unmeasured.
A filter (`sql/filter`) instead says where its columns lie in a stored row and what they are compared with. It may match
too much, so it needs no errors and no `NOT`, and the query still tests each row that is visited.

The `UPDATE` above, on 2,000 rows in pens of three, from 30 `pgbench` clients at east that pick among four pens. Three nodes,
8 s a run, alternately, on a machine with more work than cores. The rows' sum matched the count of commits after each run.

| | `7d209b1` | `f7fe43b` |
| --- | --- | --- |
| commits a second | 12, 12, 11 | 225, 183, 184 |
| mean wait in ms | 2,555, 2,467, 2,755 | 133, 164, 163 |

## What is left

- Only the decider tests a filter. Where a table is spread over adjudicators, the others hold the whole span until it has decided.
- The stores still send the gateway every row of a scan.
