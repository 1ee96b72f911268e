# Status said that the cluster would survive a loss, and it did not

- **Kind:** promise
- **State:** mended
- **Test:** `TestForecastCountsLinksAndDisks` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With the link between two sites down, or one site's disks full, `tidewater status` said that any one site could be lost. One was, and commits stopped.

**Cause.** The forecast counted every node that was alive, also one that was heard only through the lost nodes, or could not save a vote.

**Fix.** It counts only nodes that would still reach each other, directly or by one relay that is left, and wants a majority of the council with good disks.
`tidewater simulate --lasting` cuts links and fills disks, loses whatever the status says can be spared, and requires commits.

**Cost.** A slow disk cannot be told from a full one, so beside slow disks the forecast is too dark. It says so.
