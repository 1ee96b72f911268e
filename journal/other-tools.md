# What tools that nobody had named needed

Sixteen more tools were tried as a new user would (87a7996, 91d4269). Ten passed at once. [The figures](../bench/compatibility.md) are elsewhere.

| tool | what stopped it |
| --- | --- |
| Kysely | `set_config` in a statement that does more |
| asyncpg | `bit` |
| River | `gin` indexes, `bit`, and `xmax` in an upsert's `RETURNING` |
| PostGraphile | `bit`, row types for the catalogs, and a text cast to a table's row |
| Graphile Worker, pg-boss | row security and composite types; partitions. These still do |

## set_config, in a statement that may run twice

To change the connection from inside a run would leave the changes of runs that did not count. The calls go instead where deferred checks are kept, which starts
empty in each run and goes back with a savepoint, and the connection takes them at the commit. What is needed to compile a statement, such as `search_path` or the role, is still refused.

## Indexes that are not built

Refusing `USING gin` stops a migration, or a dump, over something that changes no result. Building one is a project: an entry for each key of a document, and a conflict check that knows of them. So it is
kept in the schema, with a warning. That is the one place where Tidewater accepts what it does not do and the user may feel it, as a slow query.

## An OR across indexes

Each arm is read by its own key. The rows could be told apart by remembering their keys, but that takes memory for each. Instead a row is given by the first arm that is
true of it, which costs a test for each earlier arm, and is why there may be only 16.

## Left as they are

**A node's first `nextval` of a sequence waits for a commit.** Each node could claim a block as soon as it sees the sequence. But then a new table's first row would have the id 1 at only one node of nine,
and one connection's 2,000 rows would not be numbered 1 to 2,000, which sysbench and most tests take for granted. One wait for each node and restart is the lesser harm.

**`LOCK TABLE` makes no writer wait.** Every write would have to read the lock's row, and a writer that had begun earlier would be aborted rather than waited for.
The locker's reads are checked instead, so what it relies on is still true when it commits.
