# Commits stopped if one site's disks filled just as another site died, although that one came back

- **Kind:** hang
- **State:** mended
- **Test:** `TestDisksThatFillAsASiteDiesDoNotStopCommits` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with three nodes and with nine. West's disks filled at most 0.7 s before east died, and east was back
after 3 s. Nothing committed until west had room. No commit was lost.

**Cause.** A full disk takes about a second to be noticed, and by then the council had set out to take the dead site's votes away. Every
entry and every revision then needed a write at the full site, also the one that would give the votes back.

**Fix.** A node says at once that a write is late (`Status.DiskInDoubt`). A site keeps its votes until such news from after its loss has had
time to arrive, and while any disk is in doubt (`needsBack`).

**Cost.** A site whose processes have ended keeps its votes for 0.3 to 0.4 s more, or for up to 2 s while another disk is late. The flag is
a spare bit of the ping. Disks that fill after a site has gone are [another case](restart-beside-full-site-stops-commits.md), in which
status names them.
