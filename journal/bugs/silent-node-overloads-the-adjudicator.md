# Near capacity, one silent node made every site wait, or refuse requests, until it was back

- **Kind:** hang
- **State:** mended
- **Test:** `TestSilentNodeDoesNotOverloadTheAdjudicator` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** At 150,000 transactions a second on twelve servers, a silent node at east gave waits of 7.6 s and refusals at all sites.
In the simulator, once reruns take time, it tripled the waits at west.

**Cause.** Its site [hands over](../late-stores.md) each transaction that needs the silent store, and the adjudicator's one thread had no
room for them. Gateways stopped only once they heard of a queue of 25 ms, and all began again as soon as it was gone, so the queue kept
coming back.

**Fix.** At first a gateway handed over only a share, and borrowed for the rest. Now every site keeps second copies, and hand-over is gone.

**Cost.** Six copies of each row on disk, for four.
