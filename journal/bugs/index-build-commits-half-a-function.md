# A writer committed half of what an unfinished index's function had done

- **Kind:** lost data
- **State:** mended
- **Test:** `TestToleratedErrorLeavesNoWrites` in `internal/sql/engine`
- **Found by:** a developer who read the code

**How it showed.** It was found by reading, as another way to the damage of nested-ddl-erases-table. The function is declared `IMMUTABLE`, but calls
one that writes or changes the schema, and that fails halfway.

**Cause.** A writer passes over any error in an index that is being built, and kept the writes: rows without their index entries, rows under ids that
the catalog had not taken, or the mark that a live table was dropped.

**Fix.** The error fails the writer if a function had written by then.

**Cost.** None.
