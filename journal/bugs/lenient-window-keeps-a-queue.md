# Where processors are the limit, an overload keeps a queue of 250 ms, and a small pool is never refused

- **Kind:** promise
- **State:** open
- **Test:** `TestSmallPoolIsRefusedWhereNodesShareTheirProcessors`, and for the part that is mended `TestOverloadKeepsTheThroughputAndEndsWithItsSurge`, `TestTwiceTheCapacityEndsWithItsSurgeIfRefusalsAreCheap` and `TestBystandersAreRefusedWhenThatAloneCanHelp` in `internal/txn/admission`
- **Found by:** putting the tests of overload back to their old loads and limits

**How it showed.** In the model, which serves 10,000 a second, a pool of 2,100 or 3,000 connections got no refusal under overload. So its clients still had a backlog 3 s afterwards.
With more connections the excess is refused, but each request that is admitted takes about 335 ms, where the floor is 70 and the test allows 270. Neither happens if one core is the limit.

**Cause.** Unless some core has a long queue, the window allows 180 ms more (`lenience`). A node did not tell processors that its own load keeps busy from a busy host, where fewer requests would wait as long.

**Fix.** In part: a node that uses nine tenths of its processors itself, and has had load for 10 s, drops the lenience. If the narrower window leaves processors idle, that ends by itself.
The model's nodes now measure that share. [Three probes](../window.md#when-to-be-lenient) were tried first.
Nodes that share their cores, as a lab's do, never use that much, and stay lenient. If others take a fifth of a node's processors, a pool of 2,100 still gets no refusal, and is slow 3 s after the surge.

**Cost.** None is known. **It has been run only in the model.**
