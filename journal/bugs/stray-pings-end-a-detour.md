# One very lossy link made nodes give each other up, though both reached the third site

- **Kind:** hang
- **State:** mended
- **Test:** `TestStrayPingsDoNotEndADetour` and `TestLinkThatFailsOneWayFirstCostsNoNode` in `internal/sim`

**How it showed.** In `tidewater check` under `spread`, three of four links that lost 90% had nodes at their ends lose touch within a
second, and some ended the epoch. For as long as the loss lasted, routes went back and forth, and requests were lost at each return.

**Cause.** A node sent directly for as long as the last ping from its peer said that it was heard. One stray ping says so for 350 ms, and
may be as old itself. The first relayed ping then came too late.

**Fix.** A node goes through the third site once the peer has echoed none of its own last pings. It stays there until the peer has heard it
directly for a second.

**Cost.** A route returns to a healed link a second later.
