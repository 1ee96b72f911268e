# After some pairs of faults, two sites that are in touch wait for the third

- **Kind:** hang
- **State:** limit
- **Test:** `TestTwoSitesAreAlwaysEnough` in `internal/harness/sim`
- **Found by:** a review of the documented limits

**How it showed.** Nothing commits if a second site restarts soon after the first is lost, or if a long cut moves straight to another site. [The manual](../../docs/guarantees.md#when-two-sites-are-not-enough) has the times.

**Cause.** A lost site either has its votes or has not, and [each choice leaves one of those waits](../hand-off.md#when-a-lost-site-loses-its-vote).

**Fix.** None is possible.

**Second reading.** It stands while a restart may be on an old disk. A lease would tell the two pasts apart only by trusting clocks. The 30 s are a choice, and only trade one wait for the other.
Beside [full disks](restart-beside-full-site-stops-commits.md) the choice is the same: to take a site's votes away would make a site that cannot write necessary. In one simulated run, full disks and one absent node alone stopped nothing.

**Cost.** None.
