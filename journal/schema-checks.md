# What a statement relies on

## The problem

Every transaction read the schema's version, and was checked for it. So any `CREATE TABLE` aborted every open
writer, and sent every request in flight back to its gateway for a second round trip. A migration of one statement a
second doubled the p99 of traffic that it had nothing to do with.

A scan had the same fault. `UPDATE herd SET n = n + 1 WHERE pen = 7`, with no index on `pen`, counted as a read of the whole
table. It conflicted with every write to it, and over 512 rows it could not be run again beside the adjudicator.

## Definitions

The version is still read, to find the catalog, but is not checked. A plan lists the *definitions* that went into it,
with those of every function that it can reach, and a request names them in two bytes each. A schema change writes
the keys of those that it changed. Neither list is kept by hand:

- The planner looks names up only through methods that note them, found or not (`plan/rely.go`).
- A change is whatever differs between the digests of two catalogs (`catalog/definition.go`).
- A view or a function of the system is given the catalog only if it declares that it reads it. Then it is checked for the
  version as before, and so are schema changes themselves, and statements that fail to compile.

The same digests let a plan outlive the changes that do not touch it, and a node decodes a new catalog once however
many transactions meet it together. Its first fare afterwards takes 0.33 to 0.35 ms, and 1.7 to 1.8 ms if the fare's
own table changed (`BenchmarkSchemaChange`).

`peak` at 20,000 a second for 20 s, on 200,000 cards, with a `CREATE TABLE` each second. The commits ran alternately
on 18 cores that other work shared, and every run passed its audit. The floors are 70, 70 and 110 ms.

| p99 in ms, east/central/west | one version (`7d209b1`) | definitions (`f7fe43b`) |
| --- | --- | --- |
| first run | 201/208/268 | 90/90/129 |
| second | 175/173/253 | 111/114/148 |
| third; the machine was busier for the new commit's | 175/177/253 | 151/163/179 |
| no schema changes, once | 102/105/143 | 95/95/134 |

We did not repeat this at 150,000 a second.

A rerun has its gateway's version, but a node that has not seen that catalog can read only its newest. That is as good,
since the definitions are checked from the gateway's snapshot. It must not be cached under the older version, so the
catalog's row names its own.

## Filters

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

## What it costs, and what is left

- A function that mentions twenty tables relies on all of them, whichever branch it takes.
- Names shared 65,536 definitions, so one change in some thousands [aborted writers that it need not](bugs/skip-locked-got-a-conflict.md). Now each has its own.
- The catalog is still one row, which each change rewrites: 500 tables in one transaction took 4.6 s, and one more table
  after them 35 to 47 ms, with sites 10 ms apart.
- Only the decider tests a filter. Where a table is spread over adjudicators, the others hold the whole span until it has decided.
- The stores still send the gateway every row of a scan.

## Many changes at once

All schema changes conflict, on the catalog's row, and they took turns. Now a one-message change carries its program and is run again beside
the adjudicator (3b1e646). Twelve clients at three sites each create and fill a table, index it and drop it, for 20 s; alternately, three times:

| | 5a9ab54 | 9e24036 |
| --- | --- | --- |
| `auto`: statements done | 204, 201, 198 | 2,478, 2,673, 2,685 |
| longest wait in s | 2.4, 2.5, 2.3 | 0.3, 0.3, 0.2 |
| `spread`: statements done | 73, 73, 73 | 174, 180, 177 |
| refused with 53000 | 8, 6, 11 | 0, 0, 0 |
| longest wait in s | 11.9, 17.1, 12.1 | 2.6, 2.6, 2.6 |

What we got wrong on the way:

- We let any request that writes the schema be planned anew. The simulator failed 10 seeds of 135, since such a request may
  have brought along an unchecked part of the catalog. The rule is now that it has nothing unchecked.
- Under `spread` a change that found nothing to do went to another decider, and starved there. Whoever reads the catalog's row now goes to its owner.
- A statement's first use on a node travelled without its random seed. Every rerun then wanted new keys, and new holds.
- To judge by their rate, a rerun takes about 5 ms with 250 tables. With 250 clients changing the schema, a bystander's median wait was 0.38 to 1.13 s.
  Such reruns now get a quarter of the adjudicator's time: the median was 0.08 s, the longest 0.20 to 0.43 s, and the changes went at a third of the rate.

A change that is too large to be run again still takes turns: one that loads more than about 500 rows, or any once the catalog passes about 128 KiB.
Under `spread`, a dozen clients that each create a table and load thousands of rows in one transaction still get 53000.
