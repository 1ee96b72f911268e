# What an adjudicator's node does around deciding

## The problem

A call of `peak` took 4.7 to 5.2 µs of [the deciding thread](deciding-thread.md). We took 1.4 of those to be neither its program nor its rows, and wanted 0.6.
The three heirs took 3 to 4 µs a commit, collections made the p99, and [rounds](rounds.md) spun, and ran at loads that one thread could carry.

That part of a call proved to be 0.8 µs, in a dozen pieces of which only the encoding had over 0.1. **It is now about 0.7 on a busy machine, a sixth of the call, so the aim is not shown to be met.** No piece was worth another thread.

## Each change's own gain

*Quiet* is a machine of 32 cores with 2 million cards. There a switch changed every half second within one run of 12 s, and the figures are medians of seven to twelve such spells. All others are of a busy machine.

| change | gain |
| --- | --- |
| whoever wakes a core while the collector marks gives up its processor | quiet, at 150,000 a second: the oldest calls of a spell with a collection were 4 ms older than with none, and had been 13. In a model, the woken goroutine's median wait fell from 6 ms to 7 µs |
| the log's core sends a busy adjudicator's messages with its own | sends took 11.5 ms of the thread in a second, and then 2.3, in a lab at 10,000 a second. They go by entries and gateways, so that is under 0.1 µs a call at peak |
| a commit is encoded by one function, with no `Codec` between its fields | 0.23 µs to 0.20, which is within the noise. It took the place of two ways to encode a write |
| hot keys are sampled at most every 2 ms | by count, a fifth of the samples at peak, which had taken 0.04 µs a call |
| an heir looks for each written key once, and for no inserted one | `BenchmarkHeir`, both on one core: 0.88, 0.87 and 0.88 µs a commit, against 0.82, 0.80 and 0.81 |
| a run that has missed a row searches no whole table | the ledger on tables that are not empty: 104 µs a call to 55, beside 49 and 53 for release 0.3.0 |
| a round's threads sleep when it ends | see below |
| they wake when one thread would be 90% busy, and not 70 | not timed. At 70, three calls in four or more were in rounds at 150,000 a second |

**The collector.** Go queues a woken goroutine behind its waker, and counts on an idle processor to steal it. While it marks, idle processors mark too, and look only at the common queue.
So for the 50 ms of each collection the reactor, the adjudicator and the log took turns on one processor. The marking itself was never the pause.

**The ledger.** A run goes on after a miss, to gather more of what it needs, and the missed row seems absent. If that was a foreign key's parent, the run looked for its children, in a table with no index for them.
The adjudicator fetched and cached that table, and each later miss went through it for about 5 ms.

## Rounds

Quiet, with 225,000 a second offered, three threads, and a call of 5.6 µs at peak. **The run was not held.**

| | calls a second | µs of the core for a call | µs of the node |
| --- | --- | --- | --- |
| one thread | 202,000 | 4.8 | 13.9 |
| rounds | 220,000 | 4.5 | 15.2 |
| rounds whose threads spin for 2 ms afterwards | 236,000 | 4.1 | 16.8 |

So rounds give fares little, and spinning gives them a twelfth more for a tenth of the node. A thread that is full needs 4.8 µs where one that is 84% busy needs 5.6, since its turns are nine times as long.
Rounds were judged against the second figure, and so seemed to gain a fifth.

`ledger` at 45,000 a second, once each for 5 s on that machine, before its searches were mended: 36,900 a second at 323 µs with the stretches of 0.3.0, and 37,400 at 288 with rounds that do not spin.
With four threads on four busy cores, TPC-C's 50 warehouses took 104 and 79 µs of the core for a call with no spinning, and 80 and 77 with it. The rest are in turn on those cores, where the core's times differ by less than their noise:

| µs of the core, and of all threads | stretches | rounds |
| --- | --- | --- |
| `ledger` | 26 and 67; 33 and 68 | 32 and 53; 28 and 58 |
| TPC-C, 10 warehouses | 168 and 199; 108 and 228 | 163 and 175; 124 and 195 |

## Tried, and left out

| idea | why not |
| --- | --- |
| a nap after each entry, until there is just time to decide what has come | built, in 237832fc. At 14,000 and 25,000 a second it saved about 1 µs of the node's 35, within the noise. At peak the thread was too busy to nap (5.5 µs against 5.6). It would delay reads and locks by up to 3 ms. Try it again when peak leaves the thread half idle |
| an heir asks for a slot's second line too, or has batches of 16 or 32 | no gain, at 70% of the slots |
| an heir keeps no record of a new row | not built. It must still look for an older record, so it would save only the insertion and the eviction, a fifth |
| a history that forgets while nobody asks | not built. It would save 0.35 µs of another thread, and the first check afterwards would stop commits for about 20 ms |

## Wrong guesses

- That [the ledger was slower on four threads](rounds.md) because of the threads. That case ran later, on tables that had rows, and so met the searches above.
- That there are two heirs. The third voter at home follows the log too, so each takes about 1.1 µs.
- That fresh memory is free. In a short run, the first touch of the heap's huge pages is a quarter to a half of what an entry's encoding seems to take.
