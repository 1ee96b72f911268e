# A second loss of the adjudicator

## The problem

With [every simple transaction a call](every-call.md), a trial lost its adjudicator twice within seconds at 100,000 commits a second. The first loss cost about 360 ms, and the second 554 to 1,253, where it had cost 299 to 501.

We traced it in a lab of twelve nodes on four cores, with 2 million cards and 8,000 commits a second, by killing the adjudicator, and its successor 5 s later. Only the standby had the rows. The next standby began empty,
scanned 300,000 rows a second, and had 1.2 million of 2.2 when its turn came. A third of its calls then waited for a store. [Each miss](every-call.md#does-a-cold-adjudicator-need-the-loops-attempts) takes half a call's time of the deciding thread, just when that has a backlog.

## The options

| option | why not |
| --- | --- |
| attempts at the gateways while the table is cold, as before | they cost the cluster as much as cold calls in the clients' loop, and more in sessions |
| faster scans | 60 million rows take minutes at any pace, and scans take what the backlog needs |
| cheaper misses | their cost is spread evenly over five steps |
| **every voter at home keeps the rows** | it costs one more node the memory, and about 1.3 µs a commit, which is what each of the two heirs took |

## What we built

- **The third voter at home follows the log too** (`Epoch.Keepers`). Its seat goes to the node with the most rows, so an adjudicator that was only paused is next in line again.
- **An heir learns of its misses from the log's writes.** By the time that a sampled key arrives, the log has mostly written it, so the samples hid the very tables that calls write.
  One commit in 509 is now looked at first. An update of an unknown row pays for a scan of rows, and an insert for a filter.
- **Warm means that its scans have ended.** An heir must have had 64 sampled keys, and have no scan that is under way, or that stopped short while keys still ask for it. An idle, empty heir used to say that it was warm.
- **An heir's scans give way.** Under a heavy load they begin a second after the hand-off, and go at an eighth of their pace while the frontier is 40 ms older than usual. An adjudicator's own do not, since each page spares it misses.
- **A table that has lost its place follows the log only under a heavy load.** A lab begins at east and moves to central, and east's two other voters would have followed it for a minute, for nothing.

## What it gains

The same lab, one run each on a busy machine, in the second after each loss:

| | worst p99 above the floor, first and second loss | misses a second, first and second loss |
| --- | --- | --- |
| two heirs | 435, **622** | 76, **2,536** |
| every voter at home | 292, **304** | 75, **70** |

The misses that are left are the samples of the heir that is new.

On a quiet machine of 32 cores, `drill` at 100,000 a second with 3 million cards paused, killed, paused and killed the adjudicator, about ten seconds apart. Calls were not yet flat programs.
Three runs of each in turn, with [every call](every-call.md) and this together; the longest wait after each loss, in ms:

| | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| before (one run gave no result) | 767, 705 | 3,409, 1,290 | 1,391, 895 | 2,987, 1,574, and it never caught up |
| after | 342, 356, 359 | **325, 316, 303** | 340, 321, 298 | 452, 630, 1,188, **and a backlog of 10 to 25 s** |

## The fourth loss

Its successor was the first adjudicator, which had only been paused. A table followed only its own node's replica, and that node had not voted in the next epoch, so it would never hold that log.
Its table stood still for ten seconds, was dropped, and began to fill just too late. Now a keeper that is behind asks the nearest holder of the log for the stretch that it lacks.
In the small lab it then caught up within a second. The drill at 100,000 a second was not repeated.

**A wrong guess:** that a seat as third voter was enough for it to catch up. The script that showed so had no change of epoch while the node was away.
