# `pg_restore --jobs` leaves partitions empty

- **Kind:** promise
- **State:** mended
- **Test:** `TestPartitionIsLoadedWhileItsParentGetsAKey` in `internal/sql/session`
- **Found by:** tests of dumps, restores and upgrades on real processes, after 8a43593f

**How it showed.** In an idle cluster, the data of a partitioned table with a primary key got 40001 at `COMMIT`. `pg_restore` went on, and ended with status 1 and those
partitions empty. An index, a row trigger or a foreign key on the parent does the same, and so does a publication `FOR ALL TABLES` to any table.

**Cause.** The parent has no data to wait for, so an idle worker adds its key while others load its partitions. That changes a definition on which the loaders
rely, and `pg_restore` does not retry. In PostgreSQL the change waits, or does not conflict. [An earlier fix](parallel-restore-leaves-tables-empty.md) covers only the loaders' own `TRUNCATE`s.

**Fix.** A transaction that begins with `TRUNCATE ONLY` of an empty table locks the definitions that its `COPY` needs, before it takes its snapshot. A schema change of the same user waits for those.
The same had gone wrong for tables of one name in two schemas, and for any table with a column of `regclass`, whose `COPY` relies on the whole catalog. [The entry on parallel restores](../parallel-restores.md) has the options.

**Cost.** Such a transaction takes a commit for each lock, and one to release them. A schema change reads one row for each definition that it changes, and may wait for as long as a load lasts.
