# Commits stop if one site's disks fill just as another site dies, although that one comes back

- **Kind:** hang
- **State:** open
- **Test:** `TestDisksThatFillAsASiteDiesDoNotStopCommits` in `internal/sim`

**How it showed.** In the simulator, with three nodes and with nine. West's disks filled at most 0.3 s before east died, and east was back after 3 s.
Nothing committed until west had room. With a second between the two faults, commits went on. No commit was lost.

**Cause.** It is what [the fix for a restart beside a full site](restart-beside-full-site-stops-commits.md) leaves. A full disk takes about a second to be noticed, and by then
the council has set out to take the dead site's votes away. Every entry and every revision then needs a write at the full site, also the one that would give the votes back.

**Fix.** None was tried, since a vote that is not on its disk would be unsafe. Make room on the disks that status names. What is left to try is to keep
room in reserve for the council's own file, so that a full site can still vote for a revision.

**Cost.** None.
