# A retry that has a lock could have its snapshot moved at a plain statement

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryMovesItsSnapshotOnlyAtALock` and `TestRetryComesALockFurtherWithEachTry` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** After two 40001s at successive locks, the next try locks a row and then updates another. The update sees a commit from after the lock. The contract lets only a `FOR UPDATE` move the snapshot. All reads are true at the new `start_ts`.

**Cause.** Such a try is [wary](locked-row-is-shown-as-it-was.md), so that it does not need a try for each of its locks.

**Fix.** Wary tries are gone, and only a lock moves a snapshot. At first they were taken only [from a transaction that locks nothing](retry-without-a-lock-moves-its-snapshot.md), to keep the promise of five tries.
But two overlapping writers of a row could still both commit, also in the connection's next, different transaction, and that promise ranks higher.

**Tried.** To reserve tables that a transaction has yet to name would let any role stop every writer. To allow the move in the fifth try alone only narrows the bug.

**Cost.** A read of a busy row dooms the next lock, which must give 40001 or show an old row. The retry has all up to that lock reserved, so it comes at least one lock further.
So the bound is five tries, and one more for each later statement that locks. A transaction that reads a busy row and then locks another, in each of six tables in turn, wins at its seventh try, and not its third.
With its rows in one table it still wins within five, since a later try reserves that whole.
