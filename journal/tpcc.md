# TPC-C, from its plans to its reruns

TPC-C as functions should hold 5,000 a second at 2 ms of CPU each. With 50 warehouses it now holds them, at 3.2 ms. With 10 it does not. [The benchmarks](runs/tpc.md) have the runs.

## Plans without statistics

Every key of TPC-C begins with a column that very many rows share, and the planner took any prefix for about 20 rows. So it read a warehouse's stock
to join it with ten items. We kept to having no statistics, since a plan must be the same at a gateway and beside the adjudicator.

| option | |
| --- | --- |
| guess a prefix's rows from how much of the key it leaves open | mends these, but a chain of three joins by a parent's key then looks dearer than scanning a table. Not built |
| **keep the guesses, and add rules that need none** (d225800) | a path that uses more of the conditions wins; a list or a function goes before a table whose key it completes; `a = b AND b = 5` fixes `a` |

Several lists on one key are combined one at a time, in the key's order, since their number is a product.

## The adjudicator's thread

At 500 a second for a warehouse, a district's counter moves three times in a round trip. So every new order, payment and delivery conflicts. These are single runs
on four cores of a busy machine, with two warehouses at 1,000 a second unless it says otherwise.

| change | commit | |
| --- | --- | --- |
| a loop fetches the keys of 16 turns at once; payments are amended, numerics and all | e31aa6f, a3405cf | half of all commits need no rerun. But it collapses: waits of 10 s, with 5 of the thread's 9 s in checking deliveries' spans again |
| spans that no rerun reads are not checked, and the others only once; a loop goes on past a missing row; gaps within one bucket | 8967ea4 | held, with a p99 of 135 ms at west; 150 µs of the thread for each transaction |
| those who wait stop others only on the keys that they had trouble with | 2adc1ee | with 10 warehouses, waiting deliveries had stopped every table |
| the same, by whole tables | never committed | at 3,000 a second on three warehouses it beat 2adc1ee, with a median of 140 ms against 300. 235c9bc then did as well, in less of the thread |

A delivery reads a queue's head, then that order, then its customer, in each of ten districts. A rerun learns what to fetch by being told that a row is absent, and
`INTO STRICT` then ended it at the first district: 30 rounds, of which 16 are allowed. Now a counted loop goes on with its next turn once the attempt is void anyway, and it takes three.

**What is left** is flat. Of the 150 µs, we reckon from the profile that about 60 are new orders' reruns, 45 deliveries', and 40 the deciding itself. No function has a tenth of it. A cache of ranges would save deliveries
two rounds but, by our arithmetic, no CPU, so we did not build it. Warehouses share almost nothing, so the cure is to run their reruns side by side.

## What we guessed wrong

- **The CPU target would be the easy one.** Ten warehouses took 2.1 ms each at 1,000 a second. Fifty no longer fit the stores' caches, and take 3.2. A profile just after loading had
  two fifths in compactions. `bench/tpc` now waits for those to end, and the figure did not move, so the run's own are the suspect. That has not been profiled.
- **A lab of two warehouses at a fifth of the rate would tell.** It has the same contention, and found the first collapse. It could not find the second, which needs a full thread.
