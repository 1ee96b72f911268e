# Every simple transaction is a call

## The problem

A transaction that seldom conflicts was attempted at its gateway: a sixth of `peak`, and all of `uniform`. Each cost about 150 µs in a session, or about 50 more than a call [in the clients' loop](attempts-in-the-loop.md).
And an adjudicator that fell behind took away its [room for calls](room-for-calls.md), which made commits dearer just when time was short. Held open, the room gave 18 and 35% more commits from a saturated cluster.

## What we built

- **A simple template is a call**, from its third transaction on ([placement.go](../internal/txn/placement.go)). It has no score of conflicts. One transaction in ten seconds is still attempted, since a function may be replaced.
- **Reads are calls too**, from format 11 on. An older adjudicator would commit a read whose function has come to write, and a read must be safe to repeat.
  A read is stamped, and its answer goes through the log, so it needs no question about freshness. If it is cancelled, times out or meets trouble, its session reads again.
- **An allowance in place of the rooms** ([allowance.go](../internal/txn/allowance.go)). Each gateway has its part of half the deciding thread, for reads and for heavy writes that would not be run again there.
  It goes by counted work, and by the bytes of an answer, which every voter must store. It has no feedback, and so cannot swing.
- **One valve** ([valve.go](../internal/adjudicator/valve.go)) says whether most calls miss, and changes at most every two seconds. While they do, each row of a call counts against the allowance, and so do writes of over 16 rows.
  It is sent as the three shares of the rooms, so nodes of both releases understand each other.
- **Deleted:** the three rooms and their costs, and the loop's attempts.

## Does a cold adjudicator need the loop's attempts?

No. `peak` at 12,000 a second on four shared cores, with 500,000 cards and a table of 4 MiB, in two rounds of 9 s. The machine was busy, so only the ratios count.

| | µs a commit, all nodes | µs of the deciding thread, with its waits for a core | p99 above the floor, ms |
| --- | --- | --- | --- |
| calls, with a warm table | 259, 267 | 33, 33 | 82, 79 |
| calls, cold: one miss for each | 281, 276 | 53, 50 | 144, 124 |
| the loop's attempts | 301, 268 | 30, 28 | 247, 194 |
| sessions' attempts | 339, 308 | 36, 26 | 3,206, 253 |

Cold calls cost the cluster what the loop's attempts did, and wait less. They take more of the thread, but a request takes as much as a warm call did before calls were compiled.
So the valve does not send light writes back to their sessions, which was the plan: that is the dearest way of the four.

## What it costs elsewhere

Reads beyond the allowance, and all transactions under several adjudicators, now wake their sessions, where the loop attempted them. So do all reads until an upgrade is finalized.
