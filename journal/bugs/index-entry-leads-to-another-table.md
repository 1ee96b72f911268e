# A damaged index entry could show another table's row

- **Kind:** security
- **State:** mended
- **Test:** `TestIndexEntryCannotLeadToAnotherTable` in `internal/sql/engine`
- **Found by:** the outside review of 0f3ed47

**How it showed.** It was found by reading. The test plants such an entry; no SQL is known that makes one.

**Cause.** An entry's value was followed as a key, whichever table it named.

**Fix.** Every read and `ON CONFLICT` checks that the key is one of the table's own, and gives XX001 if not.

**Cost.** None.
