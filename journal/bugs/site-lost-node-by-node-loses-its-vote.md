# When a cut moved from one site to another after 23 s, commits stopped until it healed

- **Kind:** hang
- **State:** mended
- **Test:** `TestSiteThatIsLostNodeByNodeKeepsItsVotes` in `internal/harness/sim`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check --placement spread --seed 202`, once in four runs, for 11.6 s.

**Cause.** The epoch ended when two of east's nodes had been given up, and the third had not. That one became east's only voter. A site with
one voter loses its vote after 6 s, and not 30, so east could not stand in for west.

**Fix.** A site that has only just lost a node, and has one left, keeps its three voters, if the other two sites are there.

**Cost.** If that node does stay, it becomes the only voter a moment later.
