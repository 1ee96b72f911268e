# Outvoted rows kept a store damaged for ever, even after their table was dropped

- **Kind:** hang
- **State:** mended
- **Test:** `TestDroppingATableReleasesItsOutvotedRows` in `internal/storage/store`
- **Found by:** a reading of the code

**How it showed.** Only in its test. If every other copy of an outvoted range was lost, the store was never replaced, and no other could copy that bucket. An operator had no way out.

**Cause.** Every copy stopped at a range in quarantine, whether or not its table still existed.

**Fix.** A damaged store remembers the tables that are dropped, and copies pass their ranges. Rows that are known to be wrong are still never served: the operator restores the table or saves its other rows, and drops it.

**Cost.** None. A range that spans several tables, or lies in the catalog, still needs a backup.
