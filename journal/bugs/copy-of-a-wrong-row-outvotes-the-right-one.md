# A store that had copied a wrong row helped to outvote the right copy

- **Kind:** lost data
- **State:** mended
- **Test:** `TestCopyOfAWrongRowDoesNotOutvoteTheRightOne` and `TestCopyBecomesAWitnessOnceItHasBeenCompared` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** In the simulator. East had a wrong row under valid checksums. West was filled from east, from nothing or around a bad block. The comparison then had central, which alone was right, rebuilt.

**Cause.** A copy and its source counted as two witnesses.

**Fix.** A bucket that a store has copied is unproven, also after a restart, until that node has compared it with all other copies and found no row in dispute. A majority outvotes a store only if it is clear without the unproven copies too.
Stores tell each other of that from format 10 on, so it protects once an upgrade is finalized.

**Cost.** One more comparison of each bucket that is copied, at the pace of the one in the background. With three copies, a row that goes wrong in an older store before that is left to the operator.

**Repair.** A right copy that was outvoted is in `store.damaged`, until the next rebuild.
