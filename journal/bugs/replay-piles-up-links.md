# An emptied site began to serve with scans that took seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestEmptiedNodeServesWithFewLinksToMove` in `internal/harness/sim`
- **Found by:** `tidewater check`

**How it showed.** In seed 1392154666 of `--large`, the site's scans got 57P03 after 9 s, and its large commits took over 10 s. No answer was wrong.

**Cause.** A replay gets through large commits much faster than their rows are moved into place, and stopped only at 256 of them. Each lies over the rows as one more iterator.
At the end of every bucket, of any table, each asked all those under it for their errors. That took a third of the node's processor time, and the moving got an eighth.

**Fix.** A node that has yet to serve replays no further while it has 32 to move. An iterator that has ended remembers its error. See [refilling a site](../refilling.md).

**Cost.** Such a node serves later.
