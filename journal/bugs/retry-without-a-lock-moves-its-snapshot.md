# A retry that locked nothing had its snapshot moved

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryThatLocksNothingKeepsItsSnapshot` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** After two 40001s at locks, a connection's next transaction saw a later commit at a plain `UPDATE`. So two overlapping writers of a row both committed. No update was lost.

**Cause.** A [wary try](locked-row-is-shown-as-it-was.md) moved its snapshot at any statement. So did a fifth try that had missed its turn, at its first write.

**Fix.** A try was then wary only once it had a lock, and [now none is](wary-retry-moves-its-snapshot-between-locks.md). The fifth try's late turn is gone: [longer waits](retry-that-commits-at-once-needs-a-sixth-try.md) take its place.

**Cost.** None.
