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

**Fix.** A gateway hands over a share, and borrows for the rest. It cuts the share as soon as the adjudicator's queue is 5 ms, and lets it
grow again over 10 s. **This has not been run on those servers.**

**Cost.** The first second can still have waits of half a second.
Near capacity, the site that lacks a store pays a second round trip for more of its transactions.
