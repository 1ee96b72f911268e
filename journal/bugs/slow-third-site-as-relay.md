# A node that was cut from one site went round through a site that was seconds away

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowThirdSiteIsNoRelayBesideANeighbour` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with west 1.5 s away and one node of east cut from central. That node's commits took seconds, although
its neighbours reached central at once.

**Cause.** The third site was preferred as a relay however slow it was, also in the direction that still worked.

**Fix.** It is preferred only if the round trip through it is under a second.

**Cost.** None.
