# A stream stayed at its least rate for 40 s after its link had recovered

- **Kind:** hang
- **State:** mended
- **Test:** `TestPathThatGrewWhileTheLinkWasNarrow` in `internal/transport/datagram`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** A link that had been full came back with a longer round trip, and commits crawled. `TestStreamIsWholeOnAnyLink` failed with `-seed 6`. A round trip that
only grew cut the rate too (`TestLongerPathCostsNoRate`), and on a narrow link probes and parity pushed out the data (`TestPingsAddLittleToAFullLink`, `TestParityThatFillsALinkStaysAway`).

**Cause.** The longer path was taken for a queue that was nearly too long, so the rate neither rose nor fell, and nothing could show the mistake. Every probe was as large as a full
packet, and counted against the rate.

**Fix.** A stream eases off on a link that seems nearly full: a queue then shrinks, and a path does not. A round trip that jumps and then stands still is a path's. A probe is large only where
size is in doubt, and is not counted. Parity stays away for longer each time that it has filled the link. A stream that delivers twice what it did when the link was full grows quickly again.
`TestCopiesGiveWayToCommits` was right as well, with one seed in ten: a copy that grew by a quarter each round overshot before it heard of the queue. It now grows by an eighth.

**Cost.** A copy takes about a second longer to reach its full rate.
