# `restore --table` succeeded with half of a partitioned table's rows

- **Kind:** lost data
- **State:** mended
- **Test:** `TestPartitionsThatShareHiddenKeysKeepAllTheirRows` and `TestTableThatLacksRowsGetsNoName` in `internal/server/backup`
- **Found by:** a tester

**How it showed.** A partition with no primary key had been made from a restored copy of its neighbour. A later restore of the whole table said `loaded 200 rows`, and had 100.

**Cause.** All partitions' rows go into one table by their stored keys. Hidden keys are random, but a restore copies them, so two partitions had the same ones. Rows are written unseen, and nothing counted them.

**Fix.** Each partition's hidden keys are changed by a mask of its own. Every restore, of one table or of all, has the cluster count what it holds before the tables get their names, and fails if that differs from what was sent. Its first form asked after too many tables at once, and a tester could not restore 900 (`TestRowsOfManyTablesAreCounted`).

**Cost.** A restore reads its rows once more. A node of 0.3.0 cannot count, and the command then says so.
