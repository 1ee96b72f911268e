# Light work beside heavy work

## The problem

[Batches at 20,000 a second](ordinary-applications.md#on-32-cores) had a p99 of 5.8 s, and we did not know which rule refused them. And [a crowd of slow calls](bugs/slow-formats-pass-as-cheap.md) kept a neighbour waiting.
The branch `trials/turn-trace` prints, each second, the adjudicator's time by routine and what admission control saw. Unless said otherwise, the runs here had three nodes and their clients on four cores of a busy machine, and were made once.

- **The batches are refused by the limit on their own queue, and rightly.** The adjudicator's thread was 41 to 56% busy at 9,000 a second, but for one second, and 70 to 93% at 17,000. So it is full at about 20,000. Edits go first, and the batches get what is left.
  We take the seconds for their clients' retries. Of the thread, edits took 38%, batches 40% and drains 14%. Reading `jsonb` was a fifth of all. No order of turns can mend that.
- **TPC-C is not held back by the budget.** At 3,500 a second on four warehouses nothing was postponed or refused, and the thread was half busy, so it is full at 6,000 to 7,000. A new order was counted at 63 µs and took 130.
- **A queue of heavy work took away the room for light calls.** A turn that left work over did not count as ended, so turns seemed endless, and within 4 s the room fell from 128 to 0. Every fare would then be attempted at its gateway, which costs far more.
- **Only counted work beyond 128 µs was charged.** Any number of runs just under that, or counted too low, fitted in one turn.
- Calls and reruns had a queue each, which went by numbers and not by time. A rerun that had been stopped only because its thread was not run waited behind all others, however many came after it.

## One queue, by time

| design | what happened |
| --- | --- |
| a job gets its place on arrival, from the last cost of its class (`trials/places-on-arrival`) | Good on idle cores. Beside compilers, a few pauses of the thread made edits seem slow, and 3,800 of them were queued at once. The queue then stood at over 3,500 for 8 s |
| **jobs are charged after their runs**, and cheap runs nothing | chosen. A class that only seemed slow leaves the queue within a few turns. It takes ten slow runs, and not three, to make a class slow |

A request now names its class, so that a slow one can be postponed untried. The adjudicator offers two rooms, and reckons that for light calls without the time of postponed work.

With slow classes in the queue, 900 connections in a closed loop got 904 refusals, while the thread was half idle. We take the cause to be that their first burst counted as parked.
A class now counts only once its own oldest job has waited 200 ms, and the next run had no refusal.

Heavy clients at west changed 25 rows for 8 s, beside four neighbours at east on a hot row of their own, whose floor is 70 ms. Each version ran twice, in turn, at a low priority beside other work.

| heavy clients | the neighbours' p99, before | now | heavy commits, before | now |
| --- | --- | --- | --- | --- |
| 100, with loops of about 2 ms | 562, 204 | 146, 95 | 2,478, 3,374 | 3,187, 4,017 |
| 900, with a `to_char` of 400 patterns | 153, 152 | 100, 105 | 1,892, 2,481 | 2,862, 2,909 |

A review ran the second row again, for 12 s. The neighbours' p99 was 89, 91 and 99 ms. With 200 cancels a second and central killed halfway it was 165, and the rows had exactly what was acknowledged.

On idler cores the old code had 129 and 163, and the first design 113 and 86.

Each run now reads the clock twice. `BenchmarkRanges` gave 6.3, 5.7 and 6.6 µs for a fare before, and 6.8, 5.7 and 6.5 beside it now.

## On 32 cores

Nine nodes on a quiet machine, for 8 s after 7, in turn. The p99 is the worst site's, whose floor is 110 ms. The new code had its tracing on.

| | `fb205334` | with the one queue |
| --- | --- | --- |
| `batches,rate=20000`: edits | 241, 164 ms | 150, 200 ms |
| its batches | **10.4, 6.8 s** | **5.5, 4.8 s** |
| its refusals | 43,940, 10,121 | 6,684, 6,605 |
| `tpcc,rate=5000`, once | held, 163 ms, 1,461 µs a commit | held, 149 ms, 1,564 µs |
| `peak` from 70,000 to 300,000 for 10 s, once | | 119,600 a second, never under 100,400, and **calm after 7 s** |

**The batches still miss their 300 ms.** The trace showed what four cores could not: the adjudicator used its threads all the time, and those spoiled 22,000 attempts a second for 13,000 commits.
They should have rested. But a postponed batch counted as done by a stretch, with all of its weight and none of its time. That is mended, and **was not measured again**. By that trace, one thread would be about full too.

In the surge, the adjudicator's thread was full, and a core had a queue of 300 ms for the first 4 to 6 s, since shedding cuts by 12% at most. Most of the clients' connections were then waiting, so their backlog grew.
To cut deeper while such a queue stands is what we would try next.

## The slow start's overshoot

[Three gentler slow starts](bugs/overload-reaches-bystanders.md) had each cost throughput. A trace showed why none was needed: the rate had reached 6,968 against a capacity of about 4,500 when pressure first showed, and then *stayed* there until the pause,
so that 880 were in flight. After the pause it climbed to the same height again.

Now the first pressure keeps the class to as many in flight as it had before. And near the rate that was served at the last pause, it grows by 2% a tick, and not 10. We did not try the two apart. In the simulator:

| surge | seeds | a fare's longest wait, before | now | commits of the surge, before | now |
| --- | --- | --- | --- | --- | --- |
| about twice the capacity | 12 | 224 to 292 ms | 169 to 220 | 10,700 to 11,700 | 10,600 to 12,100 |
| about four times | 4 | 263 to 352 | 155 to 284 | 3,100 to 3,400 | 3,100 to 3,200 |
| one that fits | 2 | 83, 87 | the same | 15,700, none refused | the same |

## What is left

- **Three times the highest load is not got over in 5 s** where processors are the limit. Three nodes on two cores, offered 90,000 a second for 12 s, committed 27,400 a second, where they reach about 40,000, and were not calm 10 s later.
  They answered about half of what was offered, refusals included, and the rest queued at the clients. [A refusal costs half a commit](backlog.md#wrong-guesses), nearly all in its socket.
- With batches at 20,000 a second, four cores are short too. Both runs of the old code, and one of two of the first design, fell to about 12,000 commits a second, with 57P03 and lost connections. We did not find out why the old code does.
- `tidewater check --hostile` still fails. Of four attacks on four shared cores (seed 2016791974), `grants` took the p99 of hot rows to 0.318 s, and `long-calls` to 0.298.
- The queue gets 1 ms of a turn however long that is. Where light calls fill the thread, heavy ones nearly starve, and are refused.
