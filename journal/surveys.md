# Going through a table beside its writers

## The problem

A schema change that scanned a table was checked for all of it. On a busy table it lost, and its retry reserved the table for as long as the scan took.
`VALIDATE CONSTRAINT` and `SET NOT NULL` stopped every fare for up to 5.5 s. In a transaction block, as migration tools send them, they got 40001, and such tools do not retry.

## The options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
| --- | --- |
| check the scan by the filter "a row that violates" | a filter compares a column with constants. It cannot say `a + b > 0`, a foreign key or uniqueness, and an adjudicator tries only 2,048 writes against one |
| announce the constraint in a commit of its own, as an index build does | a block cannot: its constraint may name a column that it has yet to commit, and it would conflict with its own announcement on the catalog's row |
| commit it `NOT VALID`, and validate afterwards | a failure would leave the rest of the block committed |
| take the table's `SHARE` lock for the last step | every writer then needs a lock of its own, at a commit each |
| **do the work again for the rows that have changed** | chosen |

## The rule

Work on each row by itself can be brought up to date. So a *survey* reads its snapshot without recording that. Before the commit, the snapshot moves to the frontier, provided that the
transaction's other reads hold there. The commit logs say which rows have changed in the columns that matter, and the work is undone for their old values and done for their new ones.
That is repeated until it is quick. Then those columns are reserved, the snapshot moves once more, and the table counts as read from there.

Safety rests on that ordinary check, and on the rule that a writer with the old definition cannot commit after the new one. Nothing is stored before the commit, so a failure or a crash leaves nothing.
The same steps serve a check, both sides of a foreign key, an index and a rewrite. A survey of a table that an earlier one has filled is given that one's writes.
A constraint that was committed `NOT VALID` holds for all later writers already, so its validation watches nothing.

A copy cannot be brought up to date, since its query is arbitrary. It needs no check either, as long as its transaction changes nothing older (`txn/copies.go`).

## Numbers

Three nodes on four cores, with `peak` at 500 a second, and two clients at central that inspect one card and tap others without pause. One run each.
Each cell has the statement's time and those clients' longest wait, in seconds. Undisturbed, that wait is 0.09. A block also inserts a row elsewhere.

| | 100,000 cards | 1,000,000 cards |
| --- | --- | --- |
| `VALIDATE CONSTRAINT` | 0.4, 0.15 | 1.9, 0.15 |
| `SET NOT NULL` | 0.5, 0.16 | 2.0, 0.17 |
| a block with `ADD CHECK (balance + rides >= 0)` | 0.6, 0.25 | 1.7, 0.19 |
| a block with `ADD COLUMN … CHECK` | 0.5, 0.18 | 3.0, 0.25 |
| a block with a foreign key from the few thousand `entries` | 0.4, 0.20 | 0.4, 0.17 |
| a block with `ADD UNIQUE` | 1.6, 0.23 | 9.4, 0.77 |
| `CREATE TABLE AS` of a sum | 0.6, 0.09 | 3.4, 0.09 |
| a block with `CREATE TABLE AS` of all rows | 1.4, 0.20 | 11.1, 1.99 |
| `DROP COLUMN` | 0.9, 0.48 | refused after 16.5, 0.21 |
| `ALTER COLUMN TYPE` | 1.1, 0.51 | too large to write, 0.12 |
| renaming an enum's label | 1.9, 0.82 | too large to write, 0.11 |
| `INSERT … SELECT sum` | refused after 1.7, 0.10 | refused after 5.8, 0.11 |
| `COPY` of a query, `setval(max)` | under 1, 0.08 | 2.5 and 5.8, 0.09 |

A change of a table's definition costs its writers one more round trip in any case, to be planned again. The copy of a million rows reserves nothing: all commits wait behind one that large.

At 5,000 fares a second on 100,000 cards, checks and a foreign key cost a fare at most 0.26 s, also in a block that stayed open for 12 s. `DROP COLUMN` cost 0.67 s. `ADD UNIQUE` on `entries`, into which
every fare inserts, cost 0.51 s in a block at about 35,000 rows, and 1.12 s at 160,000. By itself, and so in batches, it cost 0.23 s. A block with a check committed although the adjudicator was killed just before.

## Wrong guesses

- We meant to refuse rewrites of busy tables. They turned out to be the same steps as an index.
- At first a survey could not follow another. But to replace a primary key is two rewrites, with a keyless table between them, and got 40001 every time.
- `Written.LastChange` looked like a cheap way to skip the logs. It leaves out insertions.
- We first let a copy's transaction write older tables that it had not copied, for the sake of migration tools and their table of versions. That [lost rows](bugs/copy-misses-rows-of-a-source-that-it-closes.md).
  A row of versions cannot be told from a row that closes a period, unless one knows who has read it, and commits do not keep their reads.
- We took every table that is surveyed for [too large to reserve](bugs/small-migration-is-refused-as-a-large-read.md), and a large rewrite for a reader.

## What is left

- Writers of the watched columns wait while the commit travels, which grows with its size. Over 200,000 writes only a rewrite reserves them, and any other change is refused if they keep coming.
- A table that is rewritten again after `ROLLBACK TO` gets the same ids, and so counts as one that the transaction has used.
- An adjudicator passes at most 32,768 writes of other columns for one scan. A table that takes more in the last round trip makes the change lose. We have not measured at such rates.
- Any other schema change between a block's snapshot and its commit is still a conflict.
