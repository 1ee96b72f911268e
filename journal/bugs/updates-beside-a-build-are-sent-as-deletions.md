# Updates beside the build of an index were sent as deletions and insertions

- **Kind:** lost data
- **State:** mended
- **Test:** `TestUpdatesBesideABuildAreSentAsUpdates` in `internal/sql/engine`
- **Found by:** tests of clients and connectors, on real processes

**How it showed.** A subscriber lost the values of its own columns in those rows. It took a swap of values while a unique index on them was being built,
or any update of several rows while a plain index was being built on a table that has a unique one.

**Cause.** The reader takes the update of a unique index's entry for a value that passes between rows, and splits the row's update unless the commit has its steps.
Writers logged no step for an index that was still being built. And the reader took the suspects of a plain build, which lie under an id that it did not know, for entries of a unique index.

**Fix.** A writer logs a step for a unique build too: `maintain` in `exec/write.go`. A published table keeps its former definition when a build ends, so the reader knows the id of the suspects: `changefeed/unique.go`.

**Cost.** Steps while a unique index is built, and one more row of the catalog for each online build on a published table.
