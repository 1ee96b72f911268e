# Where processors are the limit, an overload keeps a queue of 250 ms, and a small pool is never refused

- **Kind:** promise
- **State:** open
- **Test:** `TestOverloadKeepsTheThroughputAndEndsWithItsSurge`, `TestTwiceTheCapacityEndsWithItsSurgeIfRefusalsAreCheap` and `TestBystandersAreRefusedWhenThatAloneCanHelp` in `internal/txn/admission`
- **Found by:** putting the tests of overload back to their old loads and limits

**How it showed.** In the model, which serves 10,000 a second, a pool of 2,100 or 3,000 connections got no refusal under overload. So its clients still had a backlog 3 s afterwards.
With more connections the excess is refused, but each request that is admitted takes about 335 ms, where the floor is 70 and the test allows 270. Neither happens if one core is the limit.

**Cause.** Unless some core has a long queue, the window allows 180 ms more (`lenience`). A node cannot tell processors that its own load keeps busy from a busy host, where fewer requests would wait as long.

**Fix.** None has been built. Without the lenience [a start at peak was held back](../window.md#what-we-guessed-wrong). Left to try: once traffic is warm, narrow the window for a moment, and keep that if as much gets done.

**Cost.** None.
