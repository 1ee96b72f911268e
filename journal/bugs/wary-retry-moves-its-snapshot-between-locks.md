# A retry that has a lock can have its snapshot moved at a plain statement

- **Kind:** promise
- **State:** open
- **Test:** `TestRetryMovesItsSnapshotOnlyAtALock` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** After two 40001s at successive locks, the next try locks a row and then updates another. The update sees a commit from after the lock. The contract lets only a `FOR UPDATE` move the snapshot. All reads are true at the new `start_ts`.

**Cause.** Such a try is [wary](locked-row-is-shown-as-it-was.md), so that it does not need a try for each of its locks.

**Fix.** Only [for a transaction that locks nothing](retry-without-a-lock-moves-its-snapshot.md). Without the move, a read of a busy row dooms the next lock, which must give 40001 or show an old row. No reservation can foresee the tables that come after that lock, so five tries would not do.

**Tried.** With the move taken from plain statements, this test passes, and so does `TestRetryWithManyLocksSeesEachRowAsItIsAndWins`, whose rows are in one table that a later try reserves whole.
But a transaction that reads a busy row and then locks another, in each of six tables in turn, won only at its seventh try, and not its third. That breaks the promise of five, so the change was not kept.
To reserve tables that a transaction has yet to name would let any role stop every writer.
What is left to try only narrows it: allow the move in the fifth try alone. That leaves no try to spare for a missed turn or a deadlock.

**Cost.** None.
