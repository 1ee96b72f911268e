# Parallel restores

**The problem.** `pg_restore --jobs` sends loads and schema changes side by side, and retries none. Here a schema change aborted the loaders that relied on it, and any two schema changes conflict.
So [partitions stayed empty](bugs/parallel-restore-leaves-partitions-empty.md), and [views unpopulated](bugs/parallel-restore-leaves-materialized-views-unpopulated.md).

| option | outcome |
| --- | --- |
| finer definitions, so that a partition's loader does not rely on its parent's key | not built. Triggers, publications, namesakes in other schemas and `regclass` would each need a rule |
| every schema change waits for every open writer | not built. Each writer would pay for a lock |
| loaders lock the definitions that their `COPY` relies on | chosen. A loader is known by its `TRUNCATE ONLY`, which locks in PostgreSQL too |
| a `REFRESH` that is refused its turn tries again | built. All eight views were populated, but the last waited 12.2 s in the simulator, which breaks the promise of 10 s |
| an unpopulated view gets its rows outside the schema change | chosen. The eight run side by side |

The tries remain for other slow schema changes, but only for a client that has set `lock_timeout` to 0.

The locks are those of one user. A definition covers a name in all schemas, so any role could otherwise hold up the changes of another's table.

**What we guessed wrong.** That a `COPY` relies on no more than its `TRUNCATE`. The first run of the real tool on a schema with every kind of object lost a table that had a column of `regclass`.
