# A snapshot of the adjudicator's disk, put back beside a damaged log, lost an acknowledged commit

- **Kind:** lost data
- **State:** mended
- **Test:** `TestEntryThatHomeLacksShowsThatItsDiskIsOld` in `internal/harness/sim`, and `TestCases` in `internal/control/seal`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. After a power loss, the last commit was bad in one of its two sites. The other was the adjudicator's,
and was put back from a snapshot that was taken while it ran. The cluster went on without the commit.

**Cause.** The snapshot listed the process that had voted, so the seal took its word that the damaged entries had never been durable.

**Fix.** An entry leaves home only once it is synced there. So if another site has had one of which no voter at home knows, a disk at home
is old, and counts for no more than an empty one (`provenOld` in control/seal.go).

**Cost.** The cluster then waits, as beside an empty disk. With the damage at home and the snapshot elsewhere, which takes bad disks in two
sites, the disks are byte for byte what they would be if home had sent those entries to nobody. [No rule can tell that](two-spoiled-disks-lose-a-commit.md), and the runbook says
to put back no snapshot beside a damaged log.
