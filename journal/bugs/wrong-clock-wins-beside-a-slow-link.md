# A node's time followed its wrong clock while another site was behind a slow link

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWrongClockSetsNoTimeOverASlowLink` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** West's wall clock was 350 ms ahead, and east restarted behind a delay of 400 ms each way. West was fenced, but within seconds its reads had a `now()` that was 350 ms ahead. 0.1.0 does not have this bug.

**Cause.** Since [the fix for slow links](slow-link-sets-the-time.md), east's clock was taken to agree with west's own. So the wrong clock had two votes in three.

**Fix.** A node whose wall clock is over 80 ms from the cluster's time believes a slow peer as far as that time bears it out (`wallOf`).

**Cost.** A time that is already astray, in the direction in which a slow link misleads, stays so until the link heals.
