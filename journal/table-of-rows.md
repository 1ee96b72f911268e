# Calls at the adjudicator, and its table of rows

## The problem

Nine fares in ten conflict, so the attempt at the gateway, its reads of stores and its request of 430 bytes are mostly wasted. A [call](calls-and-ranges.md) skips them,
but then the adjudicator must have the rows. A trial had all of them in memory, because it had seen the load. It could not evict, miss, fail over or restart.

## The design

One rule (R12) makes the table safe: it is believed only while it has had exactly the commits up to its timestamp, and in any doubt it is dropped.

| question | chosen | what lost, and why |
| --- | --- | --- |
| memory | records in segments outside the heap, in three FIFO queues, with an open-addressed index: 61 bytes for a row of 29 | size classes with CLOCK need memory moved between classes. Not built |
| inserts against reads | small commits' inserts get an eighth of the segments, at most 64 MiB, and stay only if they are read. Loads and scans get what is free | one queue for all inserts would forget 60 million cards as they were loaded |
| a fetch that a write overtakes | the adjudicator looks in its history. An heir has none, so each record has a timestamp, and a fill is refused below the newest that was evicted | a timestamp for each segment is always now, since rows are updated in place |
| void commits | a deposed adjudicator removes the keys that its history has above the cut. An heir takes only what is durable | dropping the table would leave the next standby cold after each planned move |
| absent keys | a blocked Bloom filter for each table, in layers that grow fourfold, at 16 bits a key. 0.4% of fares still miss | the highest key seen needs rising ids |
| what to scan | each miss pays for 256 rows of a scan, at most half a million a second | a threshold would scan a billion rows for a few misses |
| what an heir scans | the adjudicator sends it one look-up in 509, and its misses among those pay likewise | a list of tables would have it scan what it has from the log already |
| names | only their absence is kept | stores forget a name with no write, so the table would contradict them |
| locks | the call becomes an aborted request, so waiting and budgets exist once | |

The read-ahead now fills the table, and its own cache is gone. The negative cache stays, for several adjudicators and for tables too large for a filter. So does the range cache, since the table answers [only short scans](ordinary-applications.md).

## What outlasts an epoch

After a cut, the timestamps above it are given out again. [Two](bugs/replaced-adjudicator-undoes-a-large-commit.md) [losses](bugs/void-large-commit-makes-adjudicator-lose-small-updates.md)
came of keeping some. There were three ways to be rid of them:

| option | verdict |
| --- | --- |
| drop the table at each cut | Built first, and safe. But every term reaches above its cut, so each planned move would leave a cold standby, and a cold adjudicator cannot carry peak |
| walk the table at a cut | Not built. It is a second for 60 million rows, in a fail-over. A newest timestamp for each segment does not help, since rows are updated in place |
| let nothing but a write carry a timestamp above the stores' | Chosen. The history has the written keys, and one number says whether anything else is above the cut |

The table checks its invariants (`rowtable/invariants.go`) in production. After a breach it answers nothing, and is replaced within 20 ms. A panic would not do: calls survive those.
The simulator also walks each table after a rewind, an heir's too.

| what a node keeps | why it is still true | test |
| --- | --- | --- |
| rows, absent keys | as above | `TestTableNeverContradictsTheDatabase`, `TestAdjudicatorThatReturnsServesNoOldRow` |
| large commits that are being swept | those above the cut are forgotten. A record that one had hidden is right again, since any later write has removed it | the same |
| filters | void writes only add keys. One that was shown a page above the cut costs the table. One that was begun above it has had no write since the cut, and counts as begun there | the same |
| directories | they have no timestamp. Each that has a void write's prefix is removed, and a large commit drops all of its tables' | `TestScansNeverContradictTheDatabase` |
| pieces | a stage's id names its epoch, and no other epoch links it. An heir that has missed a piece drops its table | `TestLargeCommitOutlivesItsEpoch` |
| answers of stores in flight | a term's end with the term, and are asked again after a doubt. An heir's fill only the table that asked, and a read above the cut costs that table | `TestAnswerFromBeforeADoubtFillsNoTable` |
| the history, cached ranges, empty ranges, the last holders of locks | they belong to the term. A successor's history is read from the log, up to the cut | `TestCallThatWasSentAheadCommitsOnce`, the seeds |
| row locks that are passed on | they only make others wait. A holder's commit is checked like any other | `TestLocksOutliveAMoveToANodeThatHearsOfThemLate` |
| sequences | their counters are rows, and are taken back with the other void writes | `TestDeposedAdjudicatorForgetsItsVoidWrites` for rows; the seeds of SQL |
| plans | a call's routine belongs to the term. A rerun's plans go by the catalog's version, which is random and is read in each run | `TestCallSeesASchemaChange`; the seeds of SQL |

## What each step gains

`BenchmarkAdjudicatorsMachine`, with a million cards, on two cores of a busy machine, twice each in turn. The figures are µs of the adjudicator's thread for a fare.
Each row leaves out one thing. A miss here reads a store's memory on the same thread, which is far cheaper than a real one.

| | µs |
| --- | --- |
| calls | 7.3, 7.4 |
| without taking a batch's cache misses together | 7.8, 8.0 |
| without the filter, so that 95% miss | 11.7, 11.4 |
| without routines, so that each call takes the ordinary way | 10.9, 11.1 |
| requests whose deltas can be applied (`peak`) | 5.0, 4.7 |
| requests that must be run again (`guarded`) | 9.5, 8.4 |

**The aim of 2 µs is missed.** Of 6.1 µs in a calmer minute, SQL's routine took 3.5, listing the keys and taking their cache misses 0.9, the look-ups 0.5, and the commit 1.0.
Requests pay for keeping the table: 3.8 µs against 3.5 before it, in one run each. What the heirs pay was not measured.

By itself (`BenchmarkFare`, ten million rows) the table took 0.76 µs for two look-ups and two writes, and 1.08 without batches. With small pages for the index and
the filters, and with each page first touched by the adjudicator, that was 1.19 and 1.54. A first touch cost 16 µs in this virtual machine, so pages are now asked for ahead, on another thread.

## What we guessed wrong

**That a call always costs the adjudicator less than its request.** So it first told gateways of its room in four steps, by counted work, and never turned a typed call away.
On 32 cores, at 150,000 a second with 3 million cards, a call took about 12 µs of the thread. The thread was full, and went on asking for all calls:

| memory for rows | commits a second | µs a commit |
| --- | --- | --- |
| enough | 53,000, 48,000, 67,000 | 264, 272, 233 |
| 32 MiB, about a tenth | 39,000, 46,000, 53,000 | 354, 326, 263 |

No run was held. Three things changed for that. Room is now a share of the clients, which follows the thread's measured time, and falls only while requests are the cheaper.
Once a call of a batch has missed, the others look for their keys before they run, since a run in vain cost as much as a real one. And a filter's scan reads sixteen buckets a turn: at one a turn it had taken 12 to over 28 s in a backlog.
Those changes have not been run at that rate. At 7 to 12 µs a call, one thread cannot take all of peak as calls.

## What is left

- A successor is cold if it was no heir, or if the log's tail does not reach its table, as after a commit of over 32 MiB.
- A filter of random keys that has overflowed is dropped, and its table is scanned again an hour later, perhaps in vain. Every insert then misses once. [One of rising keys lasts](years.md). [Scans and their pace have since changed](misses.md).
