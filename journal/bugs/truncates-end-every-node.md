# One short statement ended every node, and again at each restart

- **Kind:** security
- **State:** mended
- **Test:** `TestDroppedTablesGoInBoundedSteps` in `internal/storage/store`; `TestTransactionEmptiesABoundedNumberOfTables` in `internal/sql/engine`; `TestRowsOfManyTablesTakeLittleMemory` and `TestClientCannotChooseKeysWithOneHash` in `internal/base/recent`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A loop of 40,000 `TRUNCATE`s committed, and each node then asked for over 5 GB.

**Cause.** A store put 256 range deletions into one batch for each dropped id. A look at all else that applying an entry does found three more costs
that the limits on a commit did not bound: 4 KiB of memory for each table that it wrote, a search through the list of those tables for each write, and
keys chosen to crowd one run of a hash table's slots.

**Fix.** A dropped id only joins a queue on the store's disk. After each layer a bounded part of that is worked off, and only rows that exist are
deleted. So a commit that is already in a log applies too. A transaction may create or empty 10,000 tables (54000). A table's heads are made as they
are needed, the list has an index, and each process scatters the slots in its own way. What is left is in proportion to a commit's writes and bytes,
or to the catalog's size, which are all checked before it is accepted.

**Cost.** A new limit. The disk that very many tables took is freed over some seconds or minutes. The queue is a new kind of key in a store, which an
earlier release would ignore.

**Repair.** None is needed: start the nodes with this release.
