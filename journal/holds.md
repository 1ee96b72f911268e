# Who waits for whom

Reservations have since been taken out of this scheme: see [wait-queue.md](wait-queue.md).

## The problem

With several adjudicators a transaction holds keys while it asks the other owners, and an interactive one has
keys reserved for a client's round trip. Nothing may deadlock or starve. `peak` shows none of this. The
black-box check did: 54 clients in closed loop, a tenth of whose writers scan a whole table, and schema changes
all the while. With `--placement spread` it committed 5 to 40 a second, against about 200 when gathered, and
writes to rows that nobody else wanted waited 8 s and were refused.

## What we tried

Each row is one run of `tidewater check --placement spread --faults none --seed 20637`, of 20 to 30 s on a busy
machine, so small differences mean nothing. *Late* counts requests refused with 53000 after more than 2 s.

| change | commit | late |
| --- | --- | --- |
| a waiter that has lost out twice blocks all younger ones | fc86177 | a line of interactive clients stopped all traffic, also when gathered |
| one who waits for a reservation blocks only other reservations | e138095 | that stall was gone when gathered |
| whole-table writers go one at a time, at one decider | dbcc759 | 45 |
| refuse them at once if that line is long | dbd821e | 51 |
| a retry replaces its reserved holds at once (this was a real deadlock) | 95065a8 | 49 |
| promote a whole-table writer after a round trip and a half | dropped | 51; it starved the small writes instead |
| every waiter keeps its place at once; those in line are made young again | 0bf2945 | 40 |
| turn newcomers away after 1 s once someone has waited 3 s | with 3fa7b6d | 4 or 5 |
| pool the holds of one decider's one-message transactions | with 3fa7b6d | 25: old scanners took the table back after every loss |
| and stand back for some round trips after letting go | 3fa7b6d | 3 (8 and 9 with two other seeds), and about a quarter more commits |

After all ten, a check of 30 minutes under `spread` still had 296 late refusals, 24 of 33 pauses over their limit,
and 17 indexes that took over 10 s to build (5f4669d).

## What cured it: fewer reasons to wait

No order of service helps when a row changes hands ten times a second and is wanted fifty times. So we stopped
tuning the order, and asked of each wait why it was there at all.

| why they waited | the options | chosen |
| --- | --- | --- |
| a hot row went from one site's adjudicator to another's, a round trip each time | lend a table within an epoch, which is a second protocol and must be redone after every fail-over; gather all tables that are small, which would make `spread` a pretence; **gather a table once queues form in it**, in a new epoch | the last: ownership is data in the epoch already, so it adds no rule for safety ([contention.go](../internal/adjudicator/contention.go)) |
| a scan with no index conflicted with every write to its table | check at the gateway what changed, which leaves the last moments unchecked; **send the filter, and try writes against it** | the second ([spans.go](../internal/adjudicator/spans.go)). A request then brings only the rows that match, so it can be run again too |
| any schema change held one key that everyone reads | a mask of 64 bits, with false conflicts of some percent; **a key for each definition, expanded only while the schema is changing** | the second ([schema-checks.md](schema-checks.md)) |

Only the chosen ones were built. The same command, with seed 20637, on a busy machine:

| | commit | commits a second, `spread` | late | commits a second, gathered |
| --- | --- | --- | --- | --- |
| contended tables are gathered | 192696f | about 130 | 1 in 40 s | 209 |
| and SQL sends filters and definitions (seeds 20631 and 20632) | f328a8b | 152, 161 | 0 | 224, 243 |
| and no line for whole-table writers, nor making waiters young again | 590ddb7 | 164, 168 | 0 | 243, 240 |

So two of the ten changes above were taken out again. The long checks are in [the promises](../docs/guarantees.md).

**What it costs.** Gathering is a hand-off, so under `spread` the first contention in a table pauses everyone for
about 0.6 s although nothing has failed. Until then, for a second or two, its clients queue and some may get 53000. A
table and its indexes share a family of ids, so that a new index needs no further hand-off. A table is scattered again
after ten minutes without a conflict.

## What we guessed wrong

- That wound-wait's guarantee, that the oldest always gets through, would be enough. It does get through, but
  each of its steps costs a round trip to take keys back from those who asked again at once.
- That one age could serve both for a client's place in line and for who must let go. A line of clients is
  seconds old, and outranked everything.
- That only the table with the queue needed gathering. Where a counter keys the rows of another table, the counter was
  then kept for a round trip to that table's owner (e05fb8d, d37c4f1).
- That a write which does not match a filter can be ignored. A rerun needs it, or an older version that does match,
  reported later by another owner, takes its place. The simulator found that in its first 400 seeds.

## Two promises that a long line cannot both keep

A retry wins within five tries, and no request waits over 10 s. Four waits of 8 s make 32 s, so a longer line breaks one of them:
60 clients that think for half a second needed up to eight tries. We tried letting the fourth try wait for its turn however long
that takes. The simulator's check of the 10 s then failed, rightly, and we kept the check and dropped the change. Instead a retry's first
statement now waits in line too, which brings the limit to about a minute.

## What counts as the retry

At first it was simply the connection's next transaction. A black-box test then sent `SELECT 1`, as pools do, or asked `tidewater.outcome` between
two tries. That used up the reservation, and on a row with one-message writers the client lost 11 tries of 11. Now its place is set aside for a transaction
that is read-only or comes in one message, and given up only if that one writes (7a2b297). The price is that a client which gives up and then only reads
leaves its keys reserved until the lease ends, half a second or a little more. A client that slept for over a second between tries never won either. A longer
lease would let one slow client stop a hot row for seconds, so from its third try on it renews its reservation when it wakes, for one more round trip.

## Reservations starved schema changes

In 30 minutes of faults under `spread`, `CREATE INDEX` took 11.3 s once (3fefd4c). We blamed the slow disks of that moment, and cut a build to three commits.
The next such run had builds of 10.8 and 12.7 s (9a31090), one of them with no fault in force but an absent node. Only then did we trace the steps: filling took under
a second, and publishing, a commit of six keys, took up to 3.1 s. It was waiting for a moment in which no client's reservation included the table's definition. And while a
schema change waited, every new reservation came to include it.

A definition is reserved only so that a schema change cannot cost a client its fifth try. So it is now left out until that try (4bac3bf). Beside the check's
clients, on 14,000 rows, builds took 2.4 to 4.4 s before and 0.9 to 1.6 s after: four and five builds, in one run of each. The price is that a client has no try to
spare if two schema changes of its table abort two tries running.
