# A lock moved the snapshot of a cursor, or of a slot

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCursorKeepsItsSnapshotOrItsLockFails` in `internal/harness/sim`, and `TestLockMovesNoSnapshotOfASlot` in `test/e2e`
- **Found by:** a test of real processes through their clients

**How it showed.** After any lock, a cursor showed rows from after its `DECLARE`. A transaction in a slot's snapshot read the present rows, which the stream then sent again.

**Cause.** A snapshot moved if all recorded reads still held and no scan was under way. A cursor that has not begun has neither, nor has an import.

**Fix.** Every move asks `mayMoveSnapshot`. A query that outlasts its first fetch or its `DECLARE` holds the snapshot until it ends, and a slot's is held for good.

**Cost.** While a cursor is open, `FOR UPDATE` of a row that has changed gets 40001.
