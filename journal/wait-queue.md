# One wait queue

## The problem

At 4d04225 one table served both the holds that keep adjudicators in step and the reservations that let a client's retry win. Ten rules said who
went next. Four reports that scanned a table and retried took its writers from 130 commits a second to 9, one card changed hands 7.1 times a second, and
sysbench made 13 transactions a second. `FOR UPDATE` did not wait at all.

## What we chose

All of it came in 5908aff. [docs/use/locks.md](../docs/use/locks.md) describes the result. Explicit locks [have since lost their leases](lasting-locks.md).

| question | before | now | why |
| --- | --- | --- | --- |
| when does a loser wait? | before its 40001, and then once more for a fresh snapshot, with its keys already reserved | in its retry's first statement, while it asks for freshness | a turn takes one round trip, not two. A client that gives up has stopped nobody. Withheld verdicts, warnings of doom and stand-ins all went |
| who waits for a reservation? | all who touch its keys | only commits whose writes would spoil it | a reader that commits first is simply earlier. Reserving a definition, which everyone reads, then stops nobody |
| where is the queue? | at each owner, mixed with holds | at one adjudicator, which copies what it grants | one order, and no deadlock between nodes. Holds never meet a reservation |
| what rests? | any key that a commit had waited for, and for a span its whole table | keys, by a debt of the time that commits waited | below |

We thought through two other designs for several adjudicators, and built neither. A gateway could ask each owner in turn, but then the first lease runs out in the
line for the last. Or home could reserve keys only at their owners, but then a hold may wait for a client, which is the tangle that we had. Copying to *every* coordinator
costs a round trip to the farthest. That is nothing within a site, and under `spread` a table with a line is soon gathered, after which no copies are sent.

## Is the charge needed?

`debts.go` is a fifth of the package, so we took it out, at 183e76e, by setting its allowance to an hour. One node a site, on a busy machine.

| | 4d04225 | no debts | debts |
| --- | --- | --- | --- |
| ten writers' commits a second, from 133, beside four reports that think for 0.7 s | 104 | 13 | 103 |
| the same, with reports that think for 1.5 s | 9 | | 128 to 138 |
| six clients with `FOR UPDATE` on the busiest account, beside `peak` at 10,000: their commits a second | | 10.5 | 2.3 to 2.6 |
| and the fares' p99 at east, in ms, in three runs | | 153, 153, 195 | 250, 117, 183 |

For predicates it is essential. For a hot row it is a trade, and those fares' figures are too noisy to show its gain: without debts a fare still waits for only one
reservation, so a client that is quick does little harm. One that takes its whole second does, and we keep the charge for that. A reader is charged twenty times as much as
a writer. With one rate for both, either a lone writer loses half its time to reports, or the fleet's warmer cards rest and `storm`'s clients pile up on them.

The reports that think for 1.5 s cost nothing because an attempt that outlasts a lease is given none. They then never win on a busy table, and did not before.

sysbench's `oltp_read_write`, 32 threads a site, one run each, side by side: with a million rows 19 transactions a second at 4d04225 and 74 at 235c9bc, with medians of 5 s and 0.2 to
0.5 s. With 10,000 rows, where nearly any two conflict, 6.8 and 8.3: no order of service helps there, since a turn takes a round trip.

## What we guessed wrong

- **That first arrival is one rule.** If a request that is resting keeps its read locks in line, a report holds up every `FOR UPDATE` on its table for seconds. If it never
  does, a scan starves. So there are two steps: only writes stand in the long line, and everything stands at its head.
- **That waiting in line at `COMMIT` needs no lease.** Five tries cover a minute's line only if a client waits at its commit too. We first let that wait end without
  a reservation. But clients that start together time out together, the line was then empty, and all were let through at once, each with one wait fewer.
- **That a client's own waiters can be found by following who waits for whom.** A renewal has to pass the line behind it, which was longer than the search (4b481fc).
- **That a grant is a grant.** One that follows a commit which a hand-off then makes void was reasserted beside that commit's own, and got 40001 (4b481fc).
- **That debts keep `NOWAIT` from starving a commit.** A debt is charged when the commit ends. Three connections that took turns with `FOR SHARE NOWAIT` kept a row's writer out
  for its 8 s, and two with `FOR UPDATE NOWAIT` did so to a writer of two rows again and again. A row for which a commit waits now counts as locked.
- **That one bound on all locks is enough.** Eleven connections filled it, and everybody's `FOR UPDATE` of over 64 rows got 53000. Now the fuller the queue, the less one client may have.
- **That a plan knows whether it locks.** One with `EXECUTE` in it did not, and its `SKIP LOCKED` gave two workers the same job.
- **That reservations were all that the password test showed.** With them cured, writers still fell from 136 commits a second to 43: every change of a password changed the
  definition that all statements rely on. Passwords now have their own.

## What it costs

- Every lock request goes through one adjudicator, and so does the commit that follows it.
- A one-message transaction that is too large to be run again needs one more round trip after a conflict. Most such are only additions, and those are now amended, up to 8,192 rows.
- A new epoch begins with 0.3 s in which no lock is granted. Plain commits do not wait for that, and can get ahead of a reservation that has yet to be reasserted.

## How it works now

```
 lock request ─→ queued ─→ resting ─→ draining ─→ granted ─→ released, or for a
                 behind     only a     behind earlier   │     reservation expired
                 older      retry      grants and       ↓
                 writers               commits         commits that would spoil it are blocked
```

- **One wait queue** ([reservation](../internal/adjudicator/reservation)), at the epoch's home adjudicator, serves by first arrival. A commit waits for what is
  in force when it comes, and goes before all who are not yet granted, unless their way was already clear. Keys and spans are in [an interval index](../internal/adjudicator/lock), and a waiter is parked on the one request just ahead of it.
- **A gateway owns the statement's time.** A commit that meets a lock [is withdrawn](../internal/txn/lockedcommit.go) when that is up. After 7.3 s it is sent back and submitted again, since an adjudicator remembers only 8 s of writes.
- **A node has one lease for all its locks** ([lockholders.go](../internal/adjudicator/lockholders.go)), of 0.5 s. Its clients go on only while that runs, and home revokes only when it has run out.
  A new home grants no lock until every node has reasserted its own, or has lost its lease.
- **A retry that waits for a lock of over 1.5 s steps aside**, so that it holds up none of its other rows.
- **A reservation is charged** for the time that commits waited for it, as a debt on the keys that they came to write, and the next one rests until that is paid. A row rests only if more than four commits
  are waiting for it on average, and a predicate or a row that is only read if a fifth of one is. Either keeps at least a fifth of the time. A rest ends once its keys have not been written for half a second.
  One-message transactions that have been let into a line do not rest for what comes later. Locks are not charged, and never rest.
- **A reservation keeps no writer waiting** while its node is silent, slow, or half a second behind, since it could not commit in time. Nor does a turn that is only kept for a client between two tries.
- **In a hand-off with no fault**, the last home [passes on what it has granted](../internal/adjudicator/lockhandoff.go), and the new adjudicators wait up to 0.3 s for that.
- **With several adjudicators**, home copies each grant to the others before it answers, and each coordinator keeps its own commits from spoiling it.
  A commit that meets a lock goes to home and waits there, so that one queue sees every deadlock.
- **A gateway learns a statement's rows by running it** ([forupdate.go](../internal/txn/forupdate.go)), and asks for them while it asks for a fresh snapshot.
  For `SKIP LOCKED` it offers spare rows, and the adjudicator picks the first that are free. A one-message transaction asks only if it sleeps, or sends no request that could name its rows.
- **A retry that keeps losing reserves more** ([why](widening.md)): at the third try the ranges that its scans asked for, whatever their limits and filters, at the fourth those tables, and the fifth also waits for long-held locks in them.
  In a table that it only reads, that needs a try of under a second, or 0.4 s in one message. A try of over a second must also begin with the same row or range as the last.
  A `FOR UPDATE` whose rows keep leaving does the same within its statement, unless that takes over a second and reads over 10,000 rows.
- **A commit of over 1 MiB** keeps its reservation while it sends its writes ahead, to at most 4 s in all.
- **The filters of all reservations** may take 16 ms of an adjudicator's turn. For the rest of that turn they delay every write to their spans.
