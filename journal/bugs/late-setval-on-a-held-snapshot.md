# A late `setval` gave out ids again if the snapshot could not move

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLateSetvalOnAHeldSnapshotRepeatsNothing` in `internal/sql/session`
- **Found by:** the author of [an earlier fix](held-setval-is-made-twice-or-late.md). No release had it

**How it showed.** With a cursor open, a `DO` block set a sequence to the highest id. The ids that others drew while it ran were given again.

**Cause.** The block's second pass had the first one's snapshot, and so found the same highest id.

**Fix.** If others have drawn, and the snapshot has not moved past them, a `setval` of that pass which would take the sequence back gets 40001.

**Cost.** A deliberate step back gets that too, in the same circumstances. With a `CACHE` nothing tells whether others have drawn, so the `setval` is made, as if its statement had come later.
