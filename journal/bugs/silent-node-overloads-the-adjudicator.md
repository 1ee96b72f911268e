# Near capacity, one silent node makes every site refuse requests until it is back

- **Kind:** hang
- **State:** open
- **Test:** `TestSilentNodeAddsNoWorkAtTheAdjudicator` in `internal/sim`

**How it showed.** At 150,000 transactions a second on twelve servers, a silent node at east gave waits of 7.6 s and refusals at all sites. At 20,000 it does no harm.

**Cause.** Probably that its site [hands over](../late-stores.md) each transaction that needs the silent store, and the adjudicator's one thread has no room for them.
The test shows that extra work, for about four in ten of east's transactions, and not the overload: reruns take no time in the simulator.

**Fix.** None was tried, since it takes those servers to judge one. A gateway could hand over only so many a second, and borrow the rest of its rows from another site.
Second copies everywhere should avoid it, at twice the disk.

**Cost.** None.
