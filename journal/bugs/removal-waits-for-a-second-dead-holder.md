# The removal of a dead node waited for a second one, for history that nobody had

- **Kind:** hang
- **State:** mended
- **Test:** `TestDeadNodeIsRemovedWhileAnotherHolderIsDead` and `TestDeadNodeIsRemovedWhileAReaderNeedsAnotherDeadHolder` in `internal/harness/sim`
- **Found by:** a review of [an earlier fix](drain-ends-with-no-holder-in-reach.md), on real processes. No release had it

**How it showed.** The retention had been raised, and two nodes were dead. `member remove` of either waited until both were being removed.

**Cause.** The heir lacked history that was now within the retention. All had trimmed it, but the second dead holder could not say so.

**Fix.** The heir of a dead node does not wait for history that the first holder of another site lacks too.
It still asks the absent holder if that returns. At first the removal went on waiting if a slot or the archive needed that history. But the way out was to remove the second holder too, which might have had the last copy.

**Cost.** Such a reader's history may then be on one dead node alone, and the reader gets 57P03 until that returns. If no holder at another site can be asked, the removal still waits, and says for whom.
