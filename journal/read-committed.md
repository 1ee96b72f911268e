# A real READ COMMITTED

**The problem.** We accepted `READ COMMITTED` and gave `SERIALIZABLE`. Code that was written for PostgreSQL does not retry, so with twelve clients a third of pgbench's
transactions failed, and half of those on a hot account. Worse, two open transactions were both told that they had claimed one payout.

## The design

The level is snapshot isolation with two additions, both at the gateway. No message, log entry or check of the adjudicator has changed.

- **The snapshot moves between statements**, past any commit that leaves alone what the transaction will be checked for. Its commit is then that of a `REPEATABLE READ`
  transaction which began with its last snapshot. So every argument for that level holds here, and a lost lock can cost only 40001.
- **A write locks its row**, by the passes that `FOR UPDATE` has: run, ask for all the rows at once, and run again if they have changed.

| choice | instead of | why |
| --- | --- | --- |
| The whole statement runs again after a wait | looking again at the one row, as PostgreSQL does | that would take a round trip for each row, and its anomalies are no feature |
| SQL's writer asks for the locks | `Tx.Write` locks whatever it is given | only SQL knows which keys are unique. A lock on each index entry would cost a round trip for an `UPDATE` of a row that is locked already |
| A key from a volatile default is not locked | locking every new key | nobody else has that key, and a journal's `INSERT` would pay a round trip |
| An insertion that finds its key taken waits for that row | the deleter locks the index entry | a deleter then needs no lock but its row's |
| A foreign key takes no lock | `FOR KEY SHARE` on the parent | a round trip for each child, against 40001 when a parent is deleted at that very moment |
| A lost update is found from the values that were read | keeping each statement's snapshot in the stores | no old snapshot is pinned, and a scan's limit and filter need no second look |

The writer knows which columns a statement *sets*. To go by those that it *changes* would miss the commonest lost update, where two clients read 100 and both write 90.

## Which rows a query has read again

A scan goes through more rows than its query returns. We first counted them all as read, both to accuse a later write and to excuse it. So [any query about other rows excused a lost update](bugs/passing-scan-excuses-a-lost-update.md).

| option | verdict |
| --- | --- |
| No scan excuses | A client that takes an advisory lock and reads again by a scan would get 40001 for correct code |
| Run the query twice, with the old row and the new, and compare the results | It needs a run for each changed row, and a result that is streamed cannot be made twice |
| A plan of its own for this level, which traces each row through all subqueries | Every cache of plans and functions would need a second key |
| **A statement's own `SELECT` takes its rows' keys along, and tells of those that reach its list** | Chosen. Most queries use the key anyway. A flat program has no step for it |

That leaves aggregates and subqueries in `FROM`, whose rows cannot be traced. They still accuse, and excuse only their own earlier run with the same arguments: `sum`, lock, `sum`, write goes through.

## How fresh a later statement is

A plain statement takes its site's newest snapshot. That costs nothing, and lacks only what is on its way to the site. A fresh snapshot costs 72 ms at east and central, and 113 at west:
the row "read" below. A page of ten queries would take 0.7 to 1.1 s in place of one round trip. A lock is what programs synchronize by, so a request for one also asks for a fresh snapshot, in the same round trip.

## Round trips

Each row adds to the one above. One node a site, default delays, two cores of a busy machine, single runs of 6 s. A cell has the median in ms at east, central and west, whose round trips are 70, 70 and 110.

| | read | lock one account, and insert its entry | a transfer between two | a transfer from one hot account, 12 clients | tpcb-like, mean |
| --- | --- | --- | --- | --- | --- |
| before, as `SERIALIZABLE` | 75, 75, 116 | 238, 238, 367 | 312, 235, 473 | 3 to 3.5 a second | 155; 34% failed |
| the level | 72, 72, 113 | 224, 224, 345 | 306, 305, 464 | 3 a second | 319, 340, 489 |
| a sequence's claim goes with the last lock | | 151, 151, 229 | 230, 231, 349 | 3 a second | |
| a node's connections share that habit | | 153, 154, 235 | 230, 231, 351 | 5.6 a second | |
| a lock's fresh snapshot is awaited only by who reads | | 158, 160, 238 | 237, 239, 357 | 5.4 a second | 328, 215, 489 |

With the level no transaction failed in any run. Before, 49% did on a hot account that was loaded and then locked, or not locked at all.

- **The claim.** An id must be above those of a lock's earlier holders, so it was claimed after the lock. A claim that travels with the lock is as good, unless such a holder committed after it was made, and the grant's floor tells.
  The same goes for the rows that the transaction has read. We first kept the habit in each connection, and the hot account gained nothing: in 6 s no connection got to its third transaction.
  The other two hot runs begin with no habit, and are still learning for most of their time.
  A transfer that updates, inserts, updates and inserts claims with both locks. On a hot account that took it only from 3.3 to 3.6 a second: the wait for the first lock outdates the first claim.
- **Parse and Describe** are answered from the site's catalog, if that gives the shape which the node gave last time: one round trip less for each query of lib/pq, and in a block the first lock then brings the snapshot.
  To be exact it would need each schema change to wait out a lease. We chose a window of 0.4 s instead, in which a statement can get the 0A000 that it would have got had it been prepared a moment earlier.
  A statement's first description stays fresh, which is the one that follows a migration.
- **A long transaction** copies its rows before each statement, which takes 0.8 ms at 12,000. To fetch them all again at each move would cost far more on a busy table, so above 256 rows it reads the commit logs.

## What we did not reach: ten transfers a second from one account

A lock already passes on when its holder's commit is accepted. What the next holder then waits for is that commit's being durable, since its client is shown the balance, and may act on it. To show it sooner would break
the promise that reads are clean: a fail-over can take an accepted commit back. So we left that.

The rest of a turn is the client's own: its second lock, and its commit's way to the adjudicator. That makes 35 + 70 + 35 ms from east, 55 + 110 + 55 from west, and 70 at central, or 140 with a sequence. Clients at all three sites
cannot pass 7 a second, or 6 with a sequence, and we measure 5.6. With both accounts locked in one statement, and no sequence, we measure 10.5. One message has no such limit.

Measured again over 20 s, with four clients a site, on four busy cores, and with no failure:

| one hot account | transfers a second |
| --- | --- |
| two `FOR UPDATE`, two updates, two entries with a sequence | 5.6 |
| both rows locked in one statement, and the same entries | 5.2 |
| no `FOR UPDATE`: update, entry, update, entry | 3.8 |

In the last two the wait for the hot row outdates the claim that went with it, so the holder takes a round trip for another. Only a claim that the adjudicator makes as it grants the lock would save that, and we have not built one.

## Wrong guesses

- That an insertion need wait only for a row's deleter. PostgreSQL waits for its updater too, which the 58th random schedule showed.
- That an open cursor could hold the transaction's snapshot, as at the other levels. A loop that updates the rows which it fetches would get 40001, so a cursor now keeps its own.
