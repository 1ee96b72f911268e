# Stock drivers and the clients' loop

## The problem

Our generator sends what [the loop](clients-loop.md) serves best. Applications send what their drivers do. `bench/drivers/run` pays a fare through each driver, as a function call and as one `UPDATE`,
on 400 connections to one node of three. At 4,000 a second about half of a commit's CPU is the idle nodes' own, so only differences count. All runs shared their machine with much else.

## What each driver cost

The µs are those of the clients' node, for the function and for the `UPDATE`. *Alone* is one run before the changes. *Before* and *after* ran side by side on the same four cores.

| driver | what it sends | alone | before | after |
| --- | --- | --- | --- | --- |
| node-postgres 8 | an unnamed statement each time, with a `Describe` | 78, 86 | it was in the loop already | |
| psycopg 3.1 | that five times, and then a named one | 78, 98 | it was in the loop already | |
| pgjdbc 42.5 | **a row limit of 1** for `executeUpdate` | 94, **129** | 83, **102** | 90, **85** |
| asyncpg 0.27 | **a row limit of 1** for `fetchrow` | **120**, 93 | **110**, 70 | **80**, 63 |
| asyncpg's pool | after each use, **`SELECT pg_advisory_unlock_all()`** and three more statements | **290, 266** | **163, 222**, at 1,800 a second | **121, 112**, at 2,700 and 3,500 |
| pgjdbc without autocommit | `BEGIN` with the statement, and then `COMMIT` | 248, 257 | not changed | |
| psycopg without autocommit | three requests | 336, 317 | not changed | |

## What we changed

- **A row limit keeps no request out of the loop.** Its portal is unnamed and is never run again, so the limit only decides which rows are sent, and whether `PortalSuspended` takes the place of the tag.
  That saves about 20 µs. A fused `SELECT` also answers a limit of 1 without its runner, which was not timed.
- **A connection with no advisory lock answers `SELECT pg_advisory_unlock_all()` itself,** in a simple query outside a transaction. As a query of the database it waited for a snapshot, so a pool had half its rate.
  The reset still goes through the session, and not the loop.

`testdata/postgres/drivers.txt` has PostgreSQL's replies to each driver's messages, and a test repeats each case until a loop has given the same.

## What is left

**Without autocommit a fare costs three times as much, and waits for two round trips.** Its client sees the result before it commits, so it cannot be a call.
A profile of pgjdbc's has no large item of ours: the node spends 30% on clients' sockets, 28% in sessions and 9% in Go's scheduler.

We differ from PostgreSQL 15 in one case, and mean to. After a suspended `UPDATE … RETURNING`, the next statement of the same request there skips the rows that the first has changed. Here it changes them.

## Wrong guesses

- That unnamed statements and `Describe` kept node-postgres out of the loop. The loop compares bytes, and had always served them.
- That the row limit was the worst. The pool's reset was, and nobody had thought of it.
