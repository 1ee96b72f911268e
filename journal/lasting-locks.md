# Locks that last

## The problem

At 099e3b7 `FOR UPDATE` was a reservation, with a lease of a second. After that the row went to the next client, and only the conflict check kept the first from
committing. That is serializable, but applications lock a row in order to do something outside the database once, and two workers could both call a payment provider.
Some 45 bug entries were about the lease and what had grown around it: lapsed locks that still counted as taken, a debt for `NOWAIT`, long leases that had writers refused,
and a limit on how long a holder could pass its own waiters.

A second fault had the same root. A retry reserved all that it had read, so `INSERT INTO settle SELECT sum(balance) FROM cards` stalled every fare for 1.5 to 3.4 s.

## What we chose

| question | options | chosen, and why |
| --- | --- | --- |
| what bounds a lock? | a lease for each lock, renewed by its client; **one lease for each node** | a client may be idle for minutes, but its node is not. A dozen small messages a second, and only while the node has locks |
| how does a holder learn of a loss? | a message from home; **it goes on only while its lease runs, and otherwise asks** | a message may be late or lost with its epoch. Asking, and not failing, keeps the locks of a slow site |
| may a replaced home still renew? | | it can, so a promise counts only as far as the gateway's questions for a fresh snapshot show that the epoch went on |
| what does a hand-off do? | revoke all; **reassert** | an epoch ends with no fault when the adjudicator goes back to the best site. The new home waits for every node's word, or 0.53 s |
| and if the fail-over took longer than the lease? | give the locks up; **compare the cut with the promise** | home promises a timestamp too, and stamps every later grant above it. A cut below it proves that nobody was shown the row |
| where does a write wait? | at its gateway, in the lock queue; **at the coordinator** | a thousand writers would take turns at 11 a second. At the coordinator they are amended or run again together |
| who ends that wait? | a deadline in the request; **the gateway withdraws it** | a cancel needs that message anyway, and then time has one owner |
| a one-message lock | ask first; **name the rows in the request** | a fare pays nothing, since a row that it writes is named already. Only `pg_sleep` makes it ask first |

Only the chosen ones were built. The others were ruled out by the reasons in the table, not by measurement.

**What went.** The state *lapsed*, long leases, all debts of explicit locks and the overdraft of `NOWAIT`, the limit on passing one's waiters, and the loser of a deadlock
that went on without its rows. **What stayed.** A retry's reservation is a guess that its client never asked for, so it keeps its lease and its debts:
[without them](wait-queue.md#is-the-charge-needed) four small reports take ten writers from 133 commits a second to 13.

## Readers

Over 10,000 rows, a retry has none reserved that it only reads. `INSERT … SELECT sum(…)` over 800,000 busy cards is now refused after two attempts, and no fare waits for it.
A scan of a table whose rows the transaction all changes is still reserved, or `UPDATE t SET …` could never win beside inserts.

## What we guessed wrong

- **That long leases could simply go**, since a slow client can now lock. But a program that only retries would then never win, and it did before. Its third try
  now gets explicit locks on the rows that it writes, and rests for a fifth share as before.
- **That a line behind a lock concerns only its row.** A retry stands in line for all its rows at once, so one lock of a minute would hold up each of those, and whoever waits
  for them in turn. Such a retry now steps aside.
- **That following the one request on which each waits finds every deadlock.** It found those of up to 16 steps, and a lease ended the rest. Now the search goes to a row's holders first.
- **That a slow node is like a silent one.** Its locks used to yield to writers. A lock that excludes cannot, so it is not granted while others write the row. At first that counted
  other holders' writes too, and a slow site never got a turn among clients that all lock.
- **That every gateway could greet a new home on its stream.** A stream that a slow disk left unanswered counted as blocked, and that fail-over took 25 s instead of 21.
- **That a stale row under a lock is harmless**, since the commit is refused. From its third try on, a client was shown one. But it acts on the row before it commits.

## The storms

`tidewater bench --workload storm --nodes-per-site 1`, 12 s a run, on one core of a busy machine, in turn with 099e3b7. Every audit passed, and each site had 30 to 37% of the commits in both.

| commits a second | 099e3b7 | now |
| --- | --- | --- |
| 30 clients on one card, retrying | 11.2, 11.0, 10.8 | 11.0, 10.9, 10.8 |
| the same with `FOR UPDATE` | 10.8, 11.2, 11.0 | 10.9, 11.1, 11.0 |
| 300 clients on 40 cards, retrying | 333, 350, 322 | 337, 325, 324 |
| the same with `FOR UPDATE` | 360, 379, 361 | 354, 365, 364 |

## What it costs

- A client that may lock a row can keep its writers out until they time out. One that locks a hot row for a second, again and again, leaves its 24 writers 134 commits in 5 s
  where they made 1,399 alone (the simulator). Before, they kept two thirds, and the client's lock was not one.
- A retry's `FOR UPDATE` takes a round trip, which its reservation used to spare it.
- While any node is down, no lock is granted for 0.53 s after a hand-off, where that was 0.3 s.
