# A site whose links all lose over 30% of their packets nearly stops

- **Kind:** hang
- **State:** open
- **Test:** `TestStreamKeepsUpWhenOverAThirdIsLost` in `internal/transport/datagram`

**How it showed.** A log of 50,000 commits a second is 0.1 s late at a loss of 20%. At 35% under a third of it gets through, and it falls ever further behind.

**Cause.** Parity and the rate are made for losses of up to 30%. Beyond that [a link is gone around](../lossy-links.md), and such a site has no better way.

**Fix.** The adjudicators now [leave a site that is choked](narrow-home-stalls-other-sites.md), for the sake of the other two. For the site's own clients nothing was tried.
A stream could keep its rate and add parity where there is no detour, and the round trip shows no queue.

**Cost.** None.
