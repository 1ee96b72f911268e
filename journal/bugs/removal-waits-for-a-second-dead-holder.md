# The removal of a dead node waited for a second one, for history that nobody had

- **Kind:** hang
- **State:** mended
- **Test:** `TestDeadNodeIsRemovedWhileAnotherHolderIsDead` in `internal/harness/sim`
- **Found by:** a review of [an earlier fix](drain-ends-with-no-holder-in-reach.md), on real processes. No release had it

**How it showed.** The retention had been raised, and two nodes were dead. `member remove` of either waited until both were being removed.

**Cause.** The heir lacked history that was now within the retention. All had trimmed it, but the second dead holder could not say so.

**Fix.** The heir of a dead node does not wait for history that the first holder of another site lacks too, unless a slot or the archive needs it.
It still asks the absent holder if that returns.

**Cost.** None. Where a reader needs history that only dead nodes may have, the removal still waits, and says for whom.

**Tried, and undone.** The removal was let go on in that case too. It then removed a node that was only down, and had the last copy, since the other holder came back with an empty disk.
The reader got 72000. `TestRemovalKeepsTheLastCopyOfWhatAReaderNeeds` shows that in the simulator. So the wait is meant: it ends when a holder returns, or an operator gives up both.
