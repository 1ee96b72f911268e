# Loading a dump

**The problem.** `pg_dump | psql` of a million rows should take at most three times what PostgreSQL takes. It takes seven to nine times.

`pgbench` is `pgbench -i -s 10`. `shop` has 950,000 entries of six columns, with a primary key, a unique `uuid`, an index and a foreign key to 50,000 accounts.
A lab of three nodes 1 ms apart, or PostgreSQL 15, shared four cores of a busy machine with the client. The two versions ran in turn.

| seconds | PostgreSQL | before | after | CPU of all nodes, before | after |
| --- | --- | --- | --- | --- | --- |
| `pgbench` | 2.1, 1.6 | 15.7, 15.2, 13.4 | 13.0, 13.0, 11.3 | 33, 34, 31 | 31, 30, 28 |
| `shop` | 4.6, 4.2 | 49.6, 47.3, 46.1 | 39.6, 38.0, 37.5 | 105, 108, 100 | 97, 93, 91 |
| `shop`, each key and index in a block | | 38.3, 42.0 | 30.0 | 65, 67 | 57 |
| `shop`, the schema first, and the rows under `replica` | | | 12.4 | | 22 |

## What each change gained

| what the profile showed | change | seconds of `shop` |
| --- | --- | --- |
| three regular expressions for each timestamp, and two passes that judged each byte | the form that dumps have is read directly, and plain bytes are skipped | `COPY`: 8.9 and 8.3, then 5.9 and 4.9 |
| a build read each new key twice: for a duplicate, and in the check of its piece | a batch first assumes that there is none, and the check goes back to when the index was empty. After a conflict it looks | the primary key: 14.8 and 14.6, then 12.1 and 11.1. The unique index: 13.5 and 14.2, then 10.7 and 9.9 |
| a rewrite in one transaction merged 256 buckets into the order of the old key | it goes bucket by bucket, unless a value or a hidden key follows the order | the primary key in a block: 14.4 and 15.4, then 8.2 |

At first a batch assumed that its rows had no marks either. But each row that is inserted during a build has one, so beside writers most first tries conflicted, and the batches shrank.
A unique index on a million rows then took 24.7 s beside inserts, and 7.9 s alone. Now that marks are read it takes 9.1 s beside them. These are single runs, with sites 20 to 40 ms apart.

## Why the aim is missed

A dump makes its keys last. PostgreSQL then only sorts. Here the key places the row, so all three nodes store each row twice, and a mark beside it.
At 28 s of CPU, four cores cannot load `pgbench` in under 7 s. With the schema first the rows are written once, and that is near three times.

Neither of these was built:

- **A table that nobody writes could be indexed in one transaction,** which needs no marks and took half the time for the unique index. But nothing says that writers will stay away, and they would wait for its commit.
- **The check of the marks could be left out** while the table has no writer. That is about 3% of the CPU, for one more rule that safety rests on.
