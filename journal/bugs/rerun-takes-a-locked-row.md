# A one-message `SKIP LOCKED` or `NOWAIT` took a row that an open transaction had locked

- **Kind:** promise
- **State:** mended
- **Test:** `TestRerunAtAnyAdjudicatorSeesALock` in `internal/sim`; also `TestRerunJustAfterAHandOffSeesALock`

**How it showed.** In the simulator. The transaction committed, and the holder of the lock could then only get 40001. So two workers could
do one job, though only one of them could commit it.

**Cause.** Only the home adjudicator knows the locks, and only once the gateways have reasserted them in a new epoch. A gateway saw to both,
but only if its own attempt had tried a lock. A rerun can come to one where the first attempt did not: that had found no job yet, or was
handed over unfinished by a site that lacked a store.

**Fix.** A rerun that tries a lock at another adjudicator than home, or in the first 0.3 s of an epoch, sends its transaction back to the
gateway, which asks home.

**Cost.** Such a transaction takes a round trip or two more. With several adjudicators and a store lost, it can be handed over four times
before that.
