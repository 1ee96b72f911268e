# Forgetting by age, when the time can leap

## The problem

Promises 1 to 5 hold whatever the clocks do, and the cluster's time leaps if most nodes start with clocks that are ahead.
A reader of the code found two wrong answers in that at 4d04225. 293 random faults had found neither.

- A store removes a tombstone after 10 minutes of the cluster's time. A transaction that was open across a leap of an hour was
  checked against the stores, which knew nothing of its row any more. That was taken for "not written", and two overlapping writers committed.
- Names went after a day of the cluster's time. `Epoch.Resumed` guarded against a leap *between* epochs, but nodes without a role
  can drag the time along *within* one. `tidewater.outcome` then said `false` of an acknowledged commit.

## All that is forgotten by age

| what | by which time | who asks about it later is told |
| --- | --- | --- |
| a tombstone | the cluster's, 10 minutes | that the key may have been written as late as the horizon; a scan for changes from behind it is refused. Either ends in 40001 |
| the same tombstone, to a chunk of a copy that is older | | nothing: the chunk is dropped and asked for again, or it would bring the row back. The simulator found this one, in 2 of 4,000 seeds, once it made the time leap |
| a name | the store's running time, `name_age` | nothing: the one exception, since a name carries no date |
| an adjudicator's recent writes | monotonic, 8 s, and never above the frontier | "too old", and is checked against the stores |
| a store's old versions | monotonic, or when no snapshot pins them | "too old", which is 40001 or a new attempt |
| the commit logs, and past epochs | the cluster's, `history_age`, and only what two sites have flushed | 72000; a store that needed them is copied anew |
| a gateway's cached rows | none: they are dropped by writes | |
| reservations, places in line, subscriptions, requests to change the members | monotonic | no answer rests on them |

## The options for tombstones

| option | |
| --- | --- |
| keep them by running time too | the bug is only moved: a paused gateway outwaits any age |
| refuse old transactions at the gateway, by the cluster's time | one line, but every later caller must remember it |
| record on disk the newest tombstone that was removed | exact, but a copy must inherit it from each of its sources |
| **report an unknown key's version as `snapshot − 10 minutes`** | needs no state, is the same in every store, and is right for a caller that knows nothing of it |

We built the last. It costs a needless 40001 to a transaction that is open across a leap of over 10 minutes, and that read an absent
key or a span in a table that has been written since.

## Names

Each store adds up its own running time in its checkpoint, at [the pace of its own clock or the cluster's, whichever is slower](bugs/fast-clock-forgets-names-early.md),
and keeps a name for `name_age` and 21% of that. We had
[turned this down](timestamps.md#when-every-clock-is-wrong-at-boot) because a rebuilt store has no such record. It needs none: a
copied name starts its life anew. So a name may be kept for longer than a day, and for longer at one site than at another.

## What we guessed wrong

That a fault which makes the time leap would be enough for the simulator. With the fix for tombstones taken out:

| the simulator | seeds that found it |
| --- | --- |
| a leap as one more fault | 0 of 4,000 |
| and deleters no longer all sign the same card, on which they had always conflicted anyway | 1 of 4,000 |
| and one run in 25 begins with a leap that surely takes hold, across which eight transactions are open, and whose rows are then left alone | 16 of 2,000 |

The bug needs quiet: any later write to the row shows the conflict again. With names going by the cluster's time, 20 of 1,960 seeds
fail. `go run ./test/planted forgotten-deletion-never-happened names-go-by-the-cluster-time` shows both.
