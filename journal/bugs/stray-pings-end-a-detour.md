# One very lossy link made nodes give each other up, though both reached the third site

- **Kind:** hang
- **State:** mended
- **Test:** `TestVeryLossyLinkCostsNoNode`, `TestStrayPingsDoNotEndADetour` and `TestLinkThatFailsOneWayFirstCostsNoNode` in `internal/harness/sim`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check` under `spread` (seed 563972008), nodes at the ends of a link that lost 90% mostly lost touch within
a second. Some ended the epoch, and the load once waited 11 s after that. For as long as the loss lasted, routes went back and forth, and
requests were lost at each return.

**Cause.** A node sent directly for as long as the last ping from its peer said that it was heard. One stray ping says so for 350 ms, and
may be as old itself. The first relayed ping then came too late. And a neighbour that had had a stray ping looked like the nearest relay,
though it was behind the same link.

**Fix.** A node goes around the link once the peer has echoed none of its own last pings, and until the peer has heard it directly for a
second. Between sites it prefers a relay at the third site.

**Cost.** A route returns to a healed link a second later. If only one pair of nodes is cut, their messages take the longer way through the
third site.
