# On a busy machine, and with no fault, an epoch ended for "links that are too narrow or too slow"

- **Kind:** promise
- **State:** mended
- **Test:** `TestStarvedNodeIsNotCongested` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Once, in a lab of three nodes on three busy cores. The simulator does the same when one node, or all of them, stop for about 300 ms several times in a row.

**Cause.** It came with [the fix for narrow links](narrow-home-stalls-other-sites.md). A node that is alone in its site and stops for a moment misses pings on both links, and holds commits up.
A lack of processors was meant to excuse that, but it was read from admission control, which reports none below 1,000 requests a second.

**Fix.** A node that has not run for 150 ms says so in its status for 1.5 s. No site is left for its links meanwhile.

**Cost.** Protocol: a flag in each node's status. While some node keeps stopping, adjudicators stay behind links that really are too narrow.
