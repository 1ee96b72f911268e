# A ledger, batches and TPC-C as calls

## The problem

[Calls](table-of-rows.md) made a fare cheap, and did little for [the other loads](../docs/internals/workloads.md#other-loads). Profiles, and a count of how each template's calls ended, showed why.

- **A call could not scan.** A payment reads the postings that it has just inserted. TPC-C finds customers by name, and a delivery takes the oldest order.
- **A gateway placed no template of over 16 keys**, which left out every new order.
- **A batch was too large even for a rerun**, and so reserved the busiest rows for a round trip between sites. It passed two limits: 512 keys, and 1 ms of counted work.
  An edit of a small `jsonb` was counted at over 40 µs and took 6, since `jsonb_set` and `->>` paid for writing out all of the document.

## Scans

| option | |
| --- | --- |
| reason from foreign keys that a new parent has no children | It would spare a gateway's scan too. But it needs the key to be declared and valid, and serves no other scan. Not built |
| an ordered index in the table of rows | Every insert would pay, a fare's too. Not built |
| a filter of first columns, as the stores have | A key does not say where that column ends, and with a tenant in front it is the second column that is new. Not built |
| **a filter for each length of prefix** that scans have found empty | chosen. Misses pay for its scan, as for a filter of whole keys, and heirs are told of a sample |
| **directories**: one record that lists up to 192 keys under a prefix | chosen. Only inserts and deletions pay, and only in tables whose directories are in use |
| **the range cache**, for all else | chosen. The calls that miss share one fetch |

## What each step gains

These are single runs of 8 s on four cores of a busy machine, with nine nodes and the generator, all audited. Idle work takes over half of those cores, so compare only equal rates.
The batches ran on 50,000 items. Waits are whole, in ms, at the worst site, whose floor is 110.

| batches | offered | committed | µs a commit | p99 of edits | of batches |
| --- | --- | --- | --- | --- | --- |
| before | 1,500 | 763 | 4,937 | never | never |
| better estimates, 2,048 keys and 8 ms for a rerun, and scans | 3,000 | 2,962 | 1,068 | 254 | 1,393 |
| costly calls wait as calls, and fetch a queue's head; two runs | 6,000 | 5,961, 4,979 | 540, – | 360, 3,195 | 5,636, 11,665 |
| a filter knows its highest key, and routines rest less | 6,000 | 4,416 | 809 | 3,588 | 12,845 |
| heavy templates are placed sooner and stay; a call has 8 ms by the clock | 6,000 | 5,949 | 533 | 256 | 643 |

The fourth row did what it was for: edits that missed fell from 15 to 40% to none. But the runs fell into one of two states, and only the last step removed the bad one.

By `BenchmarkRerun`, in µs, the best stretch of one run each:

| | payment | `jsonb` edit | batch of 200 |
| --- | --- | --- | --- |
| as a rerun, with edits that need no maps | 15.4 | 5.7 | 1,158 |
| as a call that records no scan, and compares documents by their parts | 11.6 | 4.8 | 816 |

## On 32 cores

**Every aim is missed.** These are single runs on a quiet machine, of 8 s after 7, with profiles taken and audits passed. `099e3b7` has no ledger or batches among its loads; a like ledger took 1.6 to 2.0 ms there, and was not held at 12,000.
Each is `bench/line --workload LOAD --warmup 7s --duration 8s --profile DIR`, and the p99 is the worst site's.

| load | `099e3b7` | `352b1048` | the aim |
| --- | --- | --- | --- |
| `ledger,rate=40000` | | 34,900 a second, 319 µs, p99 6.8 s | on target |
| `batches,rate=20000` | | 19,900 a second, 328 µs, p99 279 ms for edits and 5.8 s for batches, with 6,923 refusals | 300 ms for all |
| `tpcc,rate=5000` | 2,213 µs, p99 2.7 s | 4,890 a second, 1,621 µs, p99 0.5 s | half the CPU |
| `uniform --rate 50000 --cards 1000000` | 273 µs | 234 µs | half |
| `caps,rate=10000` | 904 µs | 815 µs | three quarters |

The last two gain nothing from this entry. In the first three, the runs begin with a cold table of rows, and with the stores still merging what was loaded: that was 4.9 s of TPC-C's samples, beside 6.3 for its routines.
[We found out later](fair-turns.md) why admission control refused the batches.

## Wrong guesses

- **That scans were all that was missing.** With only the second row above, and one thread, 32 cores held none of the three: the ledger committed 17,600 of 40,000 a second, and TPC-C 3,500 of 5,000.
  The batches fell 275,000 events behind, and that run's audit failed. [The audit was at fault](bugs/audit-meets-late-commits.md).
- **That a busy adjudicator should send its heavy calls away first.** A drain at its gateway seeks in all buckets, brings 200 rows along, and is then run again anyway. That took a third of all CPU, and kept the overload going.
- **That a false alarm of a filter costs one call a fetch.** If the key is from a sequence, every later call draws the same value, and waits too.
- **That a cold table only costs each call a fetch.** Until a filter was complete, all new orders of a district missed the same next number, and then the one after it. One run in three at 1,500 a second
  then tried each five times, and fell behind. Calls now use the negative cache too. In the next run a new order missed 0.8 times in the first four seconds, and 0.05 after.
- **That taking a commit's cache misses together would pay on one thread.** Recording is a quarter of a payment. `BenchmarkRanges` gave 44 and 37 µs with that, and 47 and 36 without, so it was not kept.
- **That threads would help the batches.** All edits move one counter, and a batch meets most of them. The adjudicator by itself took 30 to 42 µs a commit, with one thread or four. Giving up a spoiled costly call at once took 37 and 31, against 42 and 36, and was kept.
  Keeping all calls that draw out of stretches took 33, 41 and 30, against 37, 32 and 26. That is on `trials/drawing-calls`.
- **That an overrun is rare.** On busy cores a thread is often not run for 4 ms. Each time a routine then rested for 1,024 calls, which for batches is eight seconds.

## What it costs

A rerun may now count 8 ms, and is stopped after 10, where those were 2 and 4. So a client that wants to can delay each turn of the adjudicator by that much. [The attacks](rerun-budget.md#figures) were not measured again.

A later run had 100 connections send calls of about 2 ms each, on 25 rows, with three nodes on four cores. It committed 6,152 of them in 9 s, against 1,746 at `099e3b7`.
Four neighbours on a hot row of their own waited 88 ms at the median and 221 at p99, against 76 and 84. Each was run once.

## What is left

- Statements of several rows are still closures, inside a call. [The machine](typed-programs.md) gains only 10 to 20% where it runs, so we spent the time on what kept whole transactions from being calls.
- A `jsonb` is stored as text, and reading it is a quarter to a third of a batch.
- Heirs learn filters, but no directories. After a fail-over each prefix misses once.
- A transaction that calls `current_setting`, or whose connection has taken an advisory lock, is never a call.
- Interactive traffic gains nothing here. In `caps` at 10,000 a second, system calls were 37% of the samples, Go's scheduler 21%, and the stores' reads 4%.
- We left the stores' short scans as they were. With payments as calls they were 0.2% of the ledger's CPU.
