# A large commit reaches subscribers in its order

## The problem

[The journal](every-change.md) was written only where a row was written twice. Any other large commit was sent from its pieces, which are sorted by table, bucket and key.
Testers found [an outbox's rows shuffled](bugs/large-commit-is-sent-shuffled.md), and [rows before a `TRUNCATE` left out](bugs/rows-before-a-truncate-are-not-sent.md).
Both came from a reader that guessed at an order which the commit had not kept.

## The options

| option | for | against |
| --- | --- | --- |
| **a journal for every commit whose list of writes is not its events** (chosen) | no new reader, so it works in format 11, before an upgrade is finalized and for a transaction that is open then. One pass, and no memory for each row | a bulk load into a published table is logged twice |
| a number for each row, which the reader sorts by | a few bytes a row | a third way to record events, and a new format. Each slot sorts up to 4 GiB on disk before it sends a byte |
| a journal of keys alone | half the bytes or less | the same, with a random read and 13 bytes of memory for each row |
| a journal for every commit | one way only | a delta lapses in a journal, so hot rows would be run again, and flat programs would give up |

No loser was built. So a commit's events are either its own writes, as they are listed, or its journal. The list will do if the commit is whole, writes each row once,
truncates only before all else, and publishes no table that it has written.

A journal for every change of the schema would be a simpler rule. But with several adjudicators a commit is whole and has 96 MiB, so `TRUNCATE` and `COPY` of 60 MiB would begin to fail.

## What a load would have paid

A load that was within the limits had to stay so.

| where | a journal took | now |
| --- | --- | --- |
| the limits of 4 GiB and 50 million keys | its size | nothing, in pieces. The writes that it repeats bound it |
| the index of the scratch file | a key of 540 bytes for each 4 KiB, or 600 MB for the largest commit | 30 bytes, without the key's contents |
| the adjudicator's digests | two such keys for each 8 KiB | likewise |
| the stores | a tombstone of each key, for ten minutes, all in one bucket | its pieces, until they would be moved |
| the streams of other publications and databases | a reading of all of it, at 32 MiB a second | nothing, from format 12: its note lists up to 1,000 tables. It is still read if the commit has redefined one |
| the test of whether a deletion frees room | those tombstones | nothing, though its pieces are announced |

## Measured

One `INSERT` into a published table, on a lab of three nodes with four cores in all. The machine's load was about 100, so only the ratios say anything. The commits took turns.
Each cell has the seconds of the commit, and then of its stream.

| | 0e25f433 | with the journal |
| --- | --- | --- |
| 400,000 rows of 70 bytes | 2.2 and 1.4; 2.0 and 1.1; 1.7 and 1.0 | 3.9 and 1.8; 2.5 and 1.0; 2.2 and 1.5 |
| 250,000 rows of 1 KB | 3.4 and 13.6 | 8.0 and 15.8 |
| the gateway's peak memory for that | 895 MB | 1,354 MB |
| the three disks just afterwards | 3.3 GB | 5.9 GB |

A load near 4 GiB has not been run. `TestRandomTransactionsAreStreamedAsByPostgreSQL` found no difference in 1,000 transactions on a cluster that cuts at 6 writes, or in 1,000 that were run again in memory.

## Commits that are already in the logs

A large commit without a journal still has the rows from before a `TRUNCATE`, under the table's earlier id. They are now sent before it, at the price of one more reading of the pieces for each
`TRUNCATE` that removed some. Their order among each other is gone. A partition's rows stay hidden if it was also dropped or truncated by itself, since nothing tells which `TRUNCATE` of its table they preceded.

## Wrong guesses

- "By table and key" was thought to keep an outbox's rising ids in order. A bucket is a hash.
- To look at the size when the journal is due seemed enough. But a transaction's name is written later, and can begin the scratch file. `KeepsOrder` therefore also promises that the commit stays whole.

## Tests that changed

Three cases of `TestStreamGivesATrueCopy` expected rows to be left out, or deletions to come first. They now expect PostgreSQL's stream, change by change.
The simulator's model is told whether a commit was in pieces, and must then write the same journal, byte for byte.
