# A hand-off within a gate's time

## The problem

In the drill at 100,000 a second, a paused adjudicator cost 374 to 419 ms and a killed one 275 to 311, where a gate has 300. We logged each step on a quiet machine, and each site's waits by the time at which a request was due.

The longest wait is that of a request from west which has just missed the old adjudicator.

| step | the links allow | before | now |
| --- | --- | --- | --- |
| west to home | 55 | 55 | 55 |
| the beats are missed | | 53 to 59, or 120 within 5 s of another hand-off | 52 to 57, or 120 within 2 s |
| the seal | 0 | 1 | 1 to 3 |
| the council | 70 | 91 to 105: the leader's save, the round trip, and the others' saves | 83 to 91 |
| meanwhile, the log's tail is read | | 24 to 74 | 18 to 56 |
| the successor's first commit | 0 | **27 to 122** | **under 14** |
| home to west, and two syncs | 55 | about 65 | about 65 |

The backlog then drains at 190,000 to 240,000 a second, oldest first, and adds little to the longest wait.

## The changes

| change | its own gain |
| --- | --- |
| **Keepers rehearse.** A successor had never run the templates. It parsed and planned each, and fetched three keys of the schema that only a first call reads. Every call of the backlog ran as far as that miss, the slow way, and was set aside. Now the adjudicator sends its keepers a call of each template every 2 s, which they run and throw away | of its first calls, 347 to 3,730 waited for a fetch, and now 0 to 3. The step above |
| The tail's requests are kept as bits, and its history is sized once | 64 to 76 ms became 34 to 39, for 400 ms of peak in `BenchmarkReadTail`, on busy cores. It had been about to outlast the council |
| Under a heavy load the council's leader sends its proposal while it saves it | that save, of 5 to 22 ms |
| A successor is given the longest silence for 2 s, and not 5 | 65 ms for a loss in between. Not measured again |
| Requests that are sent ahead keep the order of their age after the frontier has stopped. When home is lost, west's frontier stops 20 ms before east's, so all of west's went first | about 45 ms at east, by the trace. Not measured by itself |

On a quiet host a paused adjudicator now costs 276 ms at 100,000 a second, and 279 at 150,000.

## What we did not build

- **Rehearsing the requests that are sent ahead.** That needs no new message. But they come only 20 to 50 ms before the epoch, while the thread reads the tail.
- **Deciding while the council agrees.** It would hide 70 ms, but [every output of a term would need a gate](backlog.md#what-we-did-not-keep-or-build). A quiet machine does not need it.
- **A shorter silence.** A datagram has taken 53 ms between real machines.

## What we guessed wrong

- That the time went to the backlog, or to cards that the standby lacked. It had the cards, and missed three keys.
- That the waits after a node's return were its cold start. They were [admission's](bugs/returning-clients-count-as-a-surge.md).

## What is left

When home returns, its 28,000 clients connect again at once, about 3 s later. In both traced runs the adjudicator's site then waited for 0.5 to 0.6 s, and the third site for half of that. Both were on a busy host, and we did not find what waits. A later trace points at the generator.
The move home itself, at 9 s, cost under 370 ms there.
