# A delete left its row's index entry behind, if the predicate's function had changed its mind or the index was being built

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestEntryGoesThoughItsPredicateHasChanged` and `TestBuildLeavesNoEntryThoughItsFunctionChanges` in `internal/sql/engine`
- **Found by:** a developer who read the code

**How it showed.** A partial index had a user's function in its predicate. A row was deleted while that gave false: from another time zone or search
path, or after the function was replaced. The entry stayed. A later row with the same key was found under the old code, and an upsert credited it.
A write during the build of an index on such a function could leave an entry too. [The earlier fix](caught-refusal-leaves-an-index-entry.md) saw neither.

**Cause.** The entry that was to go was computed again from the row, and a user's function need not give the same value twice.

**Fix.** Such an index keeps, under each row's key, the key of the entry that it made for that row: `catalog.Index.ByRow`. A delete or an update
removes that one, and computes no old entry, as in PostgreSQL. It is built with marks, as a unique index is. A rule for readers lost: they would have
to run the table's functions, which their query may not name, and could still meet one row under two entries.

**Cost.** A second key for each such entry, and a read when it goes. The build of such an index conflicts with writers of its columns, even if it is not unique.

**Repair.** Create each index that calls a user's function again, and drop the old one. [An upgrade](upgrade-trusts-a-changed-expression.md) asks for that anyway.
