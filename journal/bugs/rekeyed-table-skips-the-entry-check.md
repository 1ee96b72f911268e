# A delete still left its index entry behind, in a table whose key had been added in batches

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeleteLeavesNoEntryAfterAKeyWasAddedInBatches` in `internal/sql/sqltest`
- **Found by:** a tester of a fix

**How it showed.** An index called a function that was declared `IMMUTABLE` and went by the time zone. A row was deleted from another zone.
A later row with its key was then found under the old value, and an upsert credited it. A dump loads its tables in just that way.

**Cause.** [The check of the old entry](caught-refusal-leaves-an-index-entry.md) is left out for a table that is being built. It told that by
a mark which stays on the table afterwards, for the change feed.

**Fix.** It goes by the table's builder, which publishing clears.

**Cost.** None beyond that of the check.

**Repair.** Create each index again whose function goes by the session, and drop the old one.
