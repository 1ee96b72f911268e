# Behind a narrow link, a wiped site never got past a large commit

- **Kind:** hang
- **State:** mended
- **Test:** `TestWipedSiteWaitsForAFeedThatIsOnItsWay` in `internal/harness/sim`, and `TestPieceThatStandsStillIsNotAskedForAgain` in `internal/storage/commitlog`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** One commit of 27 MB was in the log. West was wiped behind links of 10 Mbit/s, which carry that in 22 s. Four minutes
later it had not received a row, and the links were still full.

**Cause.** A node that followed a holder at another site left it every 5 s for one at its own, which had nothing, and then subscribed afar
again. It did so too when pings were lost on the full link, and at each revision. Each new subscription put another copy of the commit on
the link. When the first had arrived, the node had forgotten that subscription, and dropped it. The history was then asked for again
whenever its piece stood still for a second: 22 copies.

**Fix.** A node keeps a holder at another site for as long as a large message is arriving from any other site. One that is behind and is
being fed tries its own site with a second subscription, and keeps the first. Subscriptions that were refused no longer push the others out
of memory. A piece of history that has been seen to arrive is given 10 s more.

**Cost.** A holder at another site that dies in the middle of a large message is left after a second, not a quarter of one, and after 3 s
while other large messages arrive. About four copies are still sent in the first seconds, in which the full link loses pings and nothing is
seen to arrive. The same site now serves after 2 minutes, and is healthy after 5.
