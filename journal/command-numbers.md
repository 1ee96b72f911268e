# Command numbers

Which of its transaction's writes does a statement see?

## The problem

SQL says: those from before it began. But the write buffer showed every write at once. So the planner guessed whether a
statement could meet its own writes, by flags such as `readsLate`, `callsLate` and `hasStableTrigger`, and then ran it
behind a view that copied each row before its first write. Cursors and portals had a second kind of view, which had to be
told of every write of the transaction, and a third structure for the rows that a locking cursor must pass over. A design
review put 47 entries of [the list of bugs](bugs/README.md) down to this, 7 of which lost data. Each mend had been one more flag.

## The rule

Each buffered write is stamped with a number, and each read is as of one (`txn/command.go`, `sql/exec/snapshot.go`).
A statement takes a number as it begins. A function that is not volatile, a cursor and a portal keep one. Constraints
read the present. A row that a statement is about to update, delete or lock has been rewritten if its stamp is not below
the statement's number.

## Options

| option | what decided |
| --- | --- |
| Always use the view | Not built. It reads and copies a row before each first write, into a tree, and a fare must allocate nothing. |
| A log of all writes, with each row pointing into it | Not built. It costs memory for each of 1.5 million writes, though most rows are written once. |
| **The stamp in the row, and a version only when a later command replaces the value** | Chosen. The row grows by 8 bytes. A version is 40 bytes, and its value was in the arena already. A fare makes none. |
| A number for each statement | It could overflow 32 bits within a transaction's five minutes. So the number rises only after a write, and is bounded as the writes are. That also tells in one call that nothing has been written since, which spares a fare's UPDATE the look-up of its row. |
| Stamp a write with its own statement's number, as PostgreSQL does | That tells a statement's own write from its trigger's, but `Write` would need the number too, and a row's stamps would not be in order. Only a statement that writes one table twice needs to know. It keeps a set of its rows instead (`plan/rewrite.go`). |
| A plain chain of versions | A query that calls a function which bumps a counter, and reads that counter, would take quadratic time. Each version has a skip link, as in a skew binary list. The oldest of 100,000 is under 20 skips away, and nothing is allocated. |

The database of tests had a write buffer of its own, so the SQL scripts never ran the real one. It now has `txn.Buffer` too.

## What it costs

Sixty short runs of each, in turns, on one core of a machine that was busy with other work. Times are in nanoseconds, as the least, the
median and the greatest. None of these allocates, before or after. The differences are within the noise.

| benchmark | before | after |
| --- | --- | --- |
| `Tap/adjudicator` in sql/engine | 1,923, 3,661, 3,997 | 1,871, 3,561, 3,777 |
| `Tap/gateway` | 2,213, 4,108, 4,448 | 2,094, 3,995, 4,323 |
| `Rerun` in server/pgwire | 794, 1,600, 1,926 | 686, 1,483, 1,658 |

At first each statement restored its frame's earlier number, by a deferred call. To take a number was then 2.6% of a fare's profile.
That was needless, since a frame's statements never overlap, and it is now 1.4%. A query that bumps one row and reads its old value
for each of 30,000 rows took 70 ms on a lab, and 765 ms for 300,000.

## What stays a guess

When rows are *made*. A statement may compute rows ahead, to fetch their keys in one round trip, and a volatile function could
tell. So `callsOut`, `pacing` and `orderShows` remain. A miss there changes the order of effects, and no longer what a scan sees.
An UPDATE that moves keys or index entries used to find all its rows before it wrote any, and now streams.
One that scans its target again still waits, since each new scan passed over the buffered writes of its buckets.
We had missed that [a list of values begins many scans too](bugs/update-by-a-list-passes-its-own-writes.md).

## What the comparison with PostgreSQL found

`TestStatementsSeeTheirOwnWritesAsInPostgreSQL` runs 1,500 seeded transactions in both. All the SQL scripts passed with the rule at
once, but that test showed three differences, all in the order of effects:

- A `STABLE` function that calls a volatile writer did not make a writing WITH query take turns with its reader. It does now.
- Two parts that write one table were batched, so a key could collide in one database and not in the other. We had guessed that
  nobody could tell. They now go row by row if one reads the other.
- Under `FOR UPDATE`, PostgreSQL calls such a `STABLE` function also for the rows that it then passes over. That stays, since the
  function breaks its own declaration. docs/use/sql.md lists it, and the test leaves it out.

## What a review found on real processes

Eighteen clients at three sites ran such statements against a few hot rows, in one message, and four clients did in open transactions with cursors, locks and savepoints.
About 23,500 transactions, most of which were amended or run again, were replayed in PostgreSQL in the order of their timestamps. No answer differed.

A loop that rewrites one row a million times raised its node's peak memory from 53 MB to 238 MB. A second one, under an open cursor, raised it to 274 MB.
Versions are kept whether a cursor is open or not. A loop without end gets 54000 at the limit on a transaction's writes, by when the node had 1.5 GB.
