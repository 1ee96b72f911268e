# After a long pause a node kept asking another site for commits that its own site had

- **Kind:** hang
- **State:** mended
- **Test:** `TestNodeReturnsToItsOwnSiteFromASilentStandIn` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With 30 MiB on its way over links of 100 Mbit/s, the nodes at east stayed behind for ten seconds after the entry had
arrived there. One was sent its share from central three times.

**Cause.** After 7 s of silence a node has tried its whole site, and subscribes at another. Every 5 s it left that holder for a nearer one,
but skipped those that it had tried, and so subscribed at the same site again. If no feed came from there, that never ended.

**Fix.** When it leaves a stand-in, it forgets which holders were silent.

**Cost.** None.
