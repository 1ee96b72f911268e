# Rounds: threads that hand a few calls at a time to one order

They took the place of [stretches](ranges.md).

## The problem

Stretches gave twice one thread's rate with four threads, no more with eight, and nothing for one hot account. Each thread indexed all the others' writes, each commit took the lock,
and every decision about a request was written a second time for them. Their threads spun for 2 ms after each long batch, also on a node of four cores.
The aims were a million fares a second on eight threads, and three times one thread's rate on four for TPC-C and the ledger. **Both are missed.**

## The options

| design | a call sees | ordered | |
| --- | --- | --- | --- |
| stretches | all commits, by its thread's own index of them | one at a time | removed in b67abe50 |
| a pipeline: run the whole batch, and then order it | only its own thread's writes | all at once, on one thread | **not built**, for the two reasons below |
| **rounds** | all commits, by one index that is divided by bucket and read with no lock | up to 16 at a time, by the thread that ran them | chosen |
| a table of rows and a history for each range | | | not built. It is what is left to gain: see the end |

The pipeline was the plan. But each of the ledger's payments reads and writes one of ten fee wallets and one of some hot merchants, which ties nearly all of a batch into one knot.
A thread that sees only its own writes would lose most of its work, however the batch is divided. And to order a fare takes 0.45 µs even on the thread that has it in its cache, which would be time in which all others wait.
A round is that pipeline with the ordering done as the calls end. With one call at a time it is a stretch, and each thread finds its own number: one after a loss, and one more for every eight wins.

What it kept of the plan:

- Package `order` is the whole argument for safety. It knows no clock, table or SQL, and its test compares it with running each commit alone.
- A call's addition to a row is a delta, and is no read. Deltas have bounds, so a `CHECK`, or a guard such as `balance >= $1`, makes no losers. Limits must be constants or the amount that is taken, so a delta is still made once for each plan.
- Threads run only calls. Nearly all that conflicts is [a call now](every-call.md), and the second copy of `advance` is gone. **Reruns of requests have lost their gain,** which was 1.4 times for TPC-C.

These hold for each round, and a breach stops the process: nothing shared has changed while the calls ran; timestamps rise; each call has either committed or been left to the core, where it holds nothing;
and the table of rows ends at the last commit. That each commit equals a run alone, and so has whole rows and no delta, is checked by the simulator's model, and in production by spot checks.
Threads still have a pointer to the term: only the order's side of them is a type that cannot write.

## What it gives

`go test ./internal/server/node -run - -bench Ranges -benchtime 1x` gives the µs of the core for a call. These are three runs on a quiet machine of 32 cores, with three loads side by side on ten cores each.

**Against stretches,** in turn, before [fused programs](fused-programs.md). Both sides had poisoned buffers by mistake, so these only compare.

| | one thread | stretches, 4 | rounds, 4 | stretches, 8 | rounds, 8 |
| --- | --- | --- | --- | --- | --- |
| `peak` | 6.5, 5.9, 6.2 | 3.0, 3.6, 3.2 | 3.1, 3.0, 3.7 | 3.6, 2.7, 2.7 | 2.8, 2.5, 2.7 |
| `guarded` | 7.1, 6.8, 6.2 | 3.7, 3.2, 3.3 | 3.2, 3.2, 3.9 | 3.7, 2.7, 2.5 | 2.5, 2.6, 3.0 |
| `tenants` | 7.8, 6.6, 6.7 | 4.9, 4.0, 3.8 | 3.6, 3.2, 4.3 | 3.6, 2.9, 3.3 | 3.2, 2.6, 3.3 |
| `hotrow` | 5.5, 5.0, 5.6 | 6.0, 6.7, 5.5 | **3.8, 3.4, 3.6** | 6.5, 5.0, 6.2 | **2.8, 2.6, 2.8** |
| `ledger` | 48, 34, 36 | 26, 21, 24 | 22, 20, 23 | 25, 21, 23 | 21, 20, 21 |
| TPC-C, 50 warehouses of a thirtieth the size | 119, 91, 105 | 76, 61, 61 | 67, 63, 67 | 74, 58, 64 | 61, 56, 62 |

So only one hot account stands out from the noise. Rounds were kept for that, and because they decide in one place.

**At b4052ab3,** with fused programs and no poison:

| | one thread | 4 | 8 |
| --- | --- | --- | --- |
| `peak` | 3.2, 2.7, 3.5 | 1.9, 1.8, 2.1 | 2.3, 1.4, 1.7 |
| `guarded` | 3.8, 3.2, 3.5 | 2.1, 1.9, 2.4 | 1.9, 1.8, 2.1 |
| `tenants` | 5.3, 3.4, 4.0 | 4.0, 2.3, 2.8 | 2.3, 1.8, 2.1 |
| `hotrow` | 2.9, 2.8, 3.0 | 2.2, 2.2, 2.7 | 2.0, 1.7, 2.2 |
| `ledger` | 32, 30, 30 | **37, 35, 41** | 28, 31, 33 |
| TPC-C, 50 | 90, 90, 93 | 52, 54, 54 | 47, 50, 72 |

Eight threads decide 430,000 to 730,000 fares a second. In the best run listing took 0.07 µs, running 0.62, recording 0.56, and decoding and the rest 0.12.

**The ledger was slower on four threads than on one,** most likely for [a reason that was not the threads](around-deciding.md). Its threads were at work for only half of each round, and an attempt took about twice as long as alone. On a shared machine the same load
gave between 19 and 50 µs, with one build both 19 and 30. Those runs led to the judge below, which has not been timed on a quiet machine.

Labs of nine nodes on that machine, once each and on a busy host, held none of their rates: `tenants` committed 193,000 a second of 200,000, at 68 µs; `ledger` 39,600 of 60,000, at 356; and TPC-C with ten warehouses 7,900 of 15,000, at 1,173. All passed their audits.

## When threads are used

- **A node of up to four cores has one.** On nine such machines `peak` reached 121,000 to 131,000 a second with half of its calls in rounds, and 142,000 to 150,000 with none. The node's other threads were already waiting for processors.
- Elsewhere they wake when one would be [90% busy](around-deciding.md), and rest unless the core's time for a call is a tenth under what it last was alone. Stretches estimated that from their own runs, which are dearer, and so could count a loss as a gain.

## What each step gained

These were timed once, on a shared machine, so only counts and shares mean much.

| step | |
| --- | --- |
| deltas, with bounds | attempts in vain: `hotrow` from up to one for each commit to none, and `guarded` from 1 or 2% to under 0.1% |
| ordering up to 16 at a time | not timed alone. It costs `tenants`, whose hot rows are read: 8% of its attempts are in vain, where under 1% were |
| filters as a recorder of their own | the slowest recorder of `peak` from 0.94 µs to 0.58 |
| asking ahead for an attempt's memory, to write it | copying an attempt fell from 4.4% of a round's samples to 2.4% |
| a long run moves its snapshot, where it would be bound to lose | the ledger's attempts in vain from 22% to 19% |
| long groups first | TPC-C's threads at work for 62% of a round, from 55%. That is within the noise |


## Wrong guesses

- **That the lock and the threads' own indexes were what held stretches back.** Without them `peak` is hardly faster. On these machines a line of memory that another processor has written costs as much as one from main memory, and a fare has dozens:
  its call, its listed keys, its account's newest version, and all that four recorders then read of it. None is over a few percent of a profile, and together they make a call in a round half as dear again.
- **The first comparison timed poisoned buffers,** on both sides. A compiled test had been given `-test.bench` and its pattern as two arguments, which package `poison` did not take for a benchmark. It does now.

## What is left

- Recording divides by structure, into four, and not by range. The table of rows is the slowest part, and all threads wait for it. A table for each range would divide that, and keep a fare's memory on one processor from its run to its record.
  Its filters, their outlines, the loader and the heirs would all have to be divided too.
- One or two in ten of the ledger's attempts are in vain on four threads. Its wallets are written by triggers, so nothing knows them before a run.
- TPC-C's calls are costly, so the budget of a turn cuts its rounds to about thirty commits, and the threads wait for the last of those for a quarter of the time.
- A thread that loses its processor in the midst of a group holds up its round. The core then sleeps, which frees a processor for it, and threads rest while rounds gain nothing. To go on without it would need a table that can be read while it changes.
