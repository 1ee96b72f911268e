# A commit that has been in line then waits for room, beyond its 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestWaitForRoomEndsWithTheDeadline` in `internal/txn`
- **Found by:** reading, after the referee had seen large upserts get 53000 after 11 to 13 s

**How it showed.** A large commit that had waited 8 s for its turn was refused after 12.5 s.

**Cause.** Five waits for a share of the node or the disks each had a patience of their own, which left out the time in line.

**Fix.** All five sleep through one function, which refuses at the statement's deadline.
Whether the referee's runs met this is not known. Time that pieces spend on their way counts as [progress](answer-takes-over-10-s.md), and gives the same symptom.

**Cost.** None.
