# A transaction that failed to begin kept its memory and its scratch file

- **Kind:** promise
- **State:** mended
- **Test:** `TestBeginThatFailsLeavesNothingReserved` in `internal/harness/sim`
- **Found by:** the simulator, with seed 44035115 at 2195ade1

**How it showed.** A statement that locks rows got 57014 for its `statement_timeout`, and its connection then stayed idle. After 30 s the node still had 28 bytes of a scratch file in its ledger.
With a real node's sizes it takes a first statement that reads or writes over 64 KiB to keep memory, and one that writes over 8 MiB to keep a file.

**Cause.** `Begin` runs a first statement that locks rows once ahead of its snapshot, to find the locks. If `Begin` then failed, it gave back the locks, the ticket and the pin, but not the attempt.
That was reset only when the connection began its next transaction, or closed.

**Fix.** It resets the attempt too, as the end of every transaction does.

**Cost.** None.
