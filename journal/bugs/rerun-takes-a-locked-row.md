# A one-message `SKIP LOCKED` or `NOWAIT` took a row that an open transaction had locked

- **Kind:** promise
- **State:** mended
- **Test:** `TestRerunAtAnyAdjudicatorSeesALock` in `internal/harness/sim`; also `TestRerunJustAfterAHandOffSeesALock`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. The transaction committed, and the holder of the lock could then only get 40001. So two workers could
do one job, though only one of them could commit it.

**Cause.** Only the home adjudicator knows the locks, and only once the gateways have reasserted them in a new epoch. A gateway saw to both,
but only if its own attempt had tried a lock. A rerun can come to one where the first attempt did not: that had found no job yet, or was
handed over unfinished by a site that lacked a store.

**Fix.** A rerun that tries a lock at another adjudicator than home is refused, and its gateway sends the next attempt home. In the first 0.3 s
of an epoch it waits until those are over. At first both counted as conflicts. The retries then locked rows, a plain `UPDATE` waited for
them, and the other workers skipped all of its rows (`TestContract/spread/QueueByIndex` in `test/e2e`).

**Cost.** Such a transaction takes a round trip more, or up to 0.3 s. A new ruling, in format 7.
