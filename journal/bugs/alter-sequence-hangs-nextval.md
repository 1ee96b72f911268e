# nextval hung after an ALTER SEQUENCE

- **Kind:** hang
- **State:** mended
- **Test:** `TestCallersWithTwoDefinitionsOfASequenceBothGetValues` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Two calls at one node, one with the old definition and one with the new, did not return until they were cancelled.

**Cause.** They shared one supply of blocks, and each dropped the other's claim to start its own.

**Fix.** Each definition has a supply of its own, which nobody replaces while a caller waits for it.

**Cost.** None.
