# Reports: in the stores, and by samples

## The problem

The back office's queries over a journal of a million entries took 10 to 45 times as long as on PostgreSQL 15, on the same four cores. There were two causes.
Every row came to one gateway, merged into key order, at 0.9 µs each. And the planner guessed 10,000 rows for any range, so it read a third of the table through an index, at 7 µs a row.

## Summaries

Each store goes through its buckets one after the other, with no merge and no copy, and passes by the block cache. It sends **one real row of each group, with the states of the aggregates**.
The gateway decodes, tests, joins and groups that row by the ordinary plan, and merges the states where it would have added values. Three things follow.

- It works below a join, with the columns that the join reads as further keys.
- A store raises no error. It sends a row as it is if an expression fails, costs much or asks for the time, and the gateway then does what it always did.
- A summary is only a hint to `Tx.Scan`. Reruns, calls, surveys, the first two pages and scans with the transaction's own writes ignore it. So does a writer's scan that has matched few rows, since those keep its conflict check exact.

Expressions travel as trees, and are compiled again by the planner's own functions (`sql/plan/portable.go`). Sums of floats stay at the gateway, since their last digits would change from run to run.
A request stops after about 8 ms of counted work, and 4 µs more for each group. Requests take the slots of long scans, and go by one lane, with rests, while the frontier is late.

Weighed and not built: to send SQL text, which needs the parser's child process and the snapshot's catalog at every store; and to widen `sql/filter`, which would be a second meaning of SQL.

## Statistics

Histograms in the catalog would make each refresh a schema change, which replans and disturbs fares. And literals are lifted into parameters, so a kept plan cannot know whether a range is an hour or a month.
So **kept plans never see statistics**. A client's query that would read over 10,000 rows is compiled again for one run, with its values, and that plan is thrown away (`sql/engine/custom.go`).
The statistics are 1,024 rows, drawn by byte offset from the node's own files. Conditions are simply tried on them, which also catches correlated columns. Drawing needs no message, so no fault can stop it.

The costs in `sql/plan/cost.go` for rows (0.9, 0.07 and 6 µs) are rounded from the runs below. The others are guesses.

Spilling alone made running-balances slower (1.6–3.1 s before, 2.3–3.2 after). A window whose partitions come in key order now keeps one at a time (1.9 s, once).

Two first drafts were wrong. One revised any query of a large table: a scan of 10,000 rows is faster than 400 lookups, but would have made a small serializable transaction conflict with every writer.
The other removed the repeats of an `OR` by a set of keys, which would have run out of memory where a plain scan had not.

## Figures

Seconds, for a million entries. Nine nodes shared four cores of a very busy machine. Old and new ran in turn, three times each, after a restart. The named ones include 0.04 s for psql.

| query | what gains | before | after | PostgreSQL, once |
| --- | --- | --- | --- | --- |
| `count(*)` and `sum` | summary | 0.85–0.89 | 0.12–0.17 | 0.07 |
| by day and kind, with a filter | summary | 0.75–1.14 | 0.30–0.47 | 0.30 |
| all entries by account, through gates | summary below a join | 1.07–1.88 | 0.53–0.73 | 0.18 |
| month-by-day | scan in place of index, summary | 1.62–2.98 | 0.22–0.24 | 0.17 |
| one-account-month | order of the join | 1.66–2.47 | 0.06–0.11 | 0.05 |
| blocked-cards-month | order of the join, filter | 2.00–2.43 | 0.09–0.16 | 0.05 |
| last-hour-non-fleet | index in place of key | 0.75–0.99 | 0.05–0.10 | 0.04 |
| dormant-cards | anti-join, filter | 1.80–2.25 | 0.31–0.54 | 0.12 |
| settle-day | nothing, and it draws the first samples | 0.15–0.40 | 0.20–0.47 | 0.05 |
| a card `OR` a gate, once | union of indexes | 0.91 | 0.009 | 0.001 |

Once each with five million entries, ours and PostgreSQL's: `count(*)` and `sum` 0.49 and 0.15, all entries by account 1.31 and 0.51, month-by-day 0.68 and 0.94, running-balances 5.2 and 13.9,
one-account-month 0.07 and 0.05. Two are still over five times as slow: settle-day, 0.69 and 0.10, and dormant-cards, 1.29 and 0.20.

Updates of one row, 500 a second, had a median of 8–23 ms alone and 21–30 ms beside four endless reports before, and 8–13 and 11–27 ms after. Their p99 was 150–620 ms even alone, so it shows nothing.

## What is left

- A row takes a store a few hundred nanoseconds on that machine. Reading columns is a third of that, since each is sought from the row's start.
- Each request sends its groups anew, and one goroutine merges them.
- Rows that are found through an index come to the gateway one batch at a time.
- An `EXISTS` never leads the join, and hash joins and `DISTINCT` do not spill.
- A table whose first key column has few values lies unevenly on the nodes, and so each node's sample is skewed.
