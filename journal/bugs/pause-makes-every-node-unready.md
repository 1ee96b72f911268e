# After a fail-over of just over a second, pools left good connections idle

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodeStaysReadyInAPauseOfTheWholeCluster` in `internal/server/node`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A pause of 1.6 s, for a site and a node lost together, made requests of the load wait 3.6 s. With a pause of 1.1 s they
waited 1.7 s.

**Cause.** Every node failed `/readyz` once its snapshot was a second old. A client that follows [the guide](../../docs/use/applications.md)
then avoids those that failed a moment sooner than others for over a second, just when it has a backlog.

**Fix.** A node that is no further behind than the others stays ready, for up to 3 s.

**Cost.** When the whole cluster stops, `/readyz` says so after 3 s, and not after one.
