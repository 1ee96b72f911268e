# Every change of a row, though a commit has one write for each key

## The problem

Subscribers were sent a commit's writes. So [an outbox's row that was inserted and deleted was never sent](bugs/insertion-is-sent-with-its-later-update.md), and a filter judged
a row by its last values. Format 10 had two partial cures: the *steps* of unique values, and *events* from a renaming on. PostgreSQL sends each write in its order.
Most transactions write each row once, and those were to pay nothing.

## The design

A transaction's buffer and its scratch log already keep every value that it has written, for savepoints and for reads as of an earlier command. So each write of a published table
gets a *remark* of four bytes there: its op, and the number of its table's definition. The call that stores the remark also says whether the key had been written.

If it had, or a key has changed, or a unique value has passed between rows, or a written table is redefined, the commit first walks the remarks and writes all events as a *journal*:
packs of 64 KiB, in keys that are deleted, like old rows. The reader then ignores the commit's rows, and needs one pass and no memory for each row. Otherwise the remarks only
put a small commit's writes in the order of their writing, where they had that of their first read.

| question | chosen | what lost, and why |
| --- | --- | --- |
| when the journal is written | at the commit | at the first repeated write. A savepoint that is rolled back would take it away, and each further one would write all earlier rows again |
| what it has | all events from the first | events from the first repeat on, as in format 10. The rows before it lose their order in a large commit, each later write takes a key of its own, and the reader makes four more passes |
| | each with its value | references to the commit's rows. A large commit has those in the order of their keys, so the reader would need a random read for each |
| a unique value that passes between rows | a journal | steps, which every update of a unique value paid for, and which kept [85 bytes for each row](bugs/slots-memory-grows-with-a-commit.md) in the reader |
| positions | the journal's note counts its events, and the adjudicator leaves room for so many | a key for each event, which doubles the keys that a commit may have |
| a delta | lapses for a row in a journal, so that request is run again | letting the adjudicator amend the journal: it knows no tables |
| the order of a large commit that writes each row once | by table and key, as before. [That was wrong](large-commits-in-order.md) | a number for each row. It costs every bulk load, and the reader a sort on disk |

No loser was built.

## Measured

400,000 rows of 80 bytes in one transaction, on three cores of a machine whose load was about 100, so only the ratios say anything. Each cell has the milliseconds of the commit, and then of its stream.

| | 0.2.0, which loses changes | parts of 4 KiB, staged last | as it is |
| --- | --- | --- | --- |
| a load | 2,838 and 744; 2,057 and 732 | 1,765 and 647; 1,168 and 647 | 3,265 and 975 |
| a repeated write, then the load | 1,416 and 626; 1,574 and 1,009 | 2,786 and 2,955; 2,870 and 2,928 | 3,344 and 1,210 |
| the load, then a repeated write | 1,882 and 488; 1,628 and 698 | 6,432 and 2,913; 2,580 and 2,993 | 2,438 and 871 |
| an update of all | 2,776 and 737; 2,098 and 729 | 2,035 and 1,308; 2,382 and 822 | 2,131 and 1,069 |
| that, and a repeated write | 2,232 and 971; 2,459 and 662 | 4,446 and 3,005; 4,441 and 3,003 | 4,340 and 1,092 |

So a journal about doubles a commit, and leaves its stream as it was.

**A transaction that writes each row once sends no byte more, but its remarks are not quite free.** In the executor alone, with no commit, 2,000 updates of a published table took 6.1, 6.4 and 6.1 ms of CPU where they had taken 5.6, 5.4 and 5.7.
The profile has 4% in the remarks, and 2% for insertions. A remark first took 96 bytes in a list that grew slowly, which allocated 320 for each row. It now takes 48, and allocates 128.
An update of a unique value has become cheaper, since it logs no step: it allocates 6.6 MB for those rows in place of 9.1.

## Wrong guesses

- One pass was thought to be enough. But the stream took four times as long, since a role may read 32 MiB of large commits a second, and it read the rows before it came to their journal.
  And a piece is named by its last key, so parts of 4 KiB added half to pieces of 8. The journal is now staged first, in parts of 512 bytes. The two were not timed apart.
- A commit of format 11 without a journal was to be sent in its order without a look. But its transaction may have begun under format 10, and have swapped unique values. The reader still looks for those.

## Tests that changed

The referee compared each streamed commit with the rows of `tidewater.changes`, one for one. It now first folds a row's updates into its earlier change. An update that repeats a value, and any other second change, still differ.
That left the values in between unjudged, so its load `till` now plays the commits on a model, and holds every streamed value against that.

Five cases in `test/e2e` expected net changes, or deletions before all else. They now expect the statements' own order, change by change. Those of an `ATTACH` and of old rows have gained a commit without a journal.
