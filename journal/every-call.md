# Every simple transaction is a call

## The problem

A transaction that seldom conflicts was attempted at its gateway: a sixth of `peak`, and all of `uniform`. Each cost about 150 µs in a session, or about 50 more than a call [in the clients' loop](attempts-in-the-loop.md).
And an adjudicator that fell behind took away its [room for calls](room-for-calls.md), which made commits dearer just when time was short. Held open, the room gave 18 and 35% more commits from a saturated cluster.

## What we built

- **A simple template is a call**, from its third transaction on ([placement.go](../internal/txn/placement.go)). It has no score of conflicts. One transaction in ten seconds is still attempted, since a function may be replaced.
- **Reads are calls too**, from format 11 on. From 0.3.1 [their answers are not logged](reads.md). An older adjudicator would commit a read whose function has come to write, and a read must be safe to repeat.
  A read is stamped, and its answer goes through the log, so it needs no question about freshness. If it is cancelled, times out or meets trouble, its session reads again.
- **An allowance in place of the rooms** ([allowance.go](../internal/txn/allowance.go)). Each gateway has its part of half the deciding thread, for reads and for heavy writes that would not be run again there.
  It goes by counted work, and by the bytes of an answer, which every voter must store. It has no feedback, and so cannot swing.
- **One valve** ([valve.go](../internal/adjudicator/valve.go)) says whether most calls miss, and changes at most every two seconds. While they do, each row of a call counts against the allowance, and so do writes of over 16 rows.
  It is sent as the three shares of the rooms, so nodes of both releases understand each other.
- **Deleted:** the three rooms and their costs, and the loop's attempts.

## Does a cold adjudicator need the loop's attempts?

We judged that it does not, on this evidence. `peak` at 12,000 a second on four shared cores, with 500,000 cards and a table of 4 MiB, in two rounds of 9 s. The machine was busy, so only the ratios count.

| | µs a commit, all nodes | µs of the deciding thread, with its waits for a core | p99 above the floor, ms |
| --- | --- | --- | --- |
| calls, with a warm table | 259, 267 | 33, 33 | 82, 79 |
| calls, cold: one miss for each | 281, 276 | 53, 50 | 144, 124 |
| the loop's attempts | 301, 268 | 30, 28 | 247, 194 |
| sessions' attempts | 339, 308 | 36, 26 | 3,206, 253 |

Cold calls cost the cluster what the loop's attempts did, and wait less. But they take 1.8 times as much of the deciding thread. We counted on flat programs to make up for that, and those gained far less than was hoped.
**So a wholly cold adjudicator is unlikely to carry peak**, and was not run at it. With the loop's attempts, one did not work off a fail-over at 100,000 a second either. What carries peak is [a warm successor](second-loss.md).
The valve does not send light writes back to their sessions, which was the plan: that is the dearest way of the four.

## What it gains

On a quiet machine of 32 cores, three runs of each in turn, all audited. The change is this one and [the third voter's table](second-loss.md), which costs about 1 µs. Calls were not yet flat programs. The host was busy in the first run before.

| | before | after |
| --- | --- | --- |
| `peak` at 150,000, 3 million cards: verdict | never held | **held each time**, not on target |
| µs a commit | 134, 115, 112 | 103, 110, 111 |
| east's p50 above the floor, ms | 6,516, 334, 403 | 24, 21, 18 |
| `uniform` at 2,000, µs | 2,557, 2,324, 2,447 | 2,029, 2,003, 1,925 |
| `guarded` at 2,000, µs | 2,553, 2,230, 2,400 | 2,044, 2,058, 1,969 |
| `hotrow` at 2,000, µs | 2,192, 1,784, 1,924 | 1,826, 2,009, 1,807 |
| east's p50 above the floor in those three, ms | 5.3 to 7.3 | 5.3 to 6.3 |

Reads alone, by key, through one node, on four busy cores and once each: with 600 clients 385 µs a read at 54cd292a and 293 now, and with 2,000 clients 181 and 150. *Now* has all other changes up to flat programs too.
Nearly all were within the allowance, which for such reads is about 190,000 a second over all nodes. No run went beyond that.

## What it costs elsewhere

Reads beyond the allowance, and all transactions under several adjudicators, now wake their sessions, where the loop attempted them. So do all reads until an upgrade is finalized.
By the table of cold calls that is about 40 µs more for each.

## Wrong guesses

- That counted steps would price a read. SQL reports them 64 at a time, so a short read has none, and rows must count too.
- That a gateway always knows the valve. It is told at its first request, and one whose clients only read never sends any. It now takes the valve for cold until it hears.

## On machines of the target's size

Nine machines of 16 GiB, with 60 million cards, had 43% of their calls miss. The table of rows was an eighth of the memory, and held 34 million. The misses took a fifth of a processor in the adjudicator's own store.
The default is now a quarter, and a cold adjudicator and all scans for tables of rows ask the other copies at home. Neither change was timed by itself.
