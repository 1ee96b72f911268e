# A hostile client can make others wait for seconds

- **Kind:** promise
- **State:** open
- **Test:** `TestLimitsHoldAgainstAHostileClient` in `internal/check`

**How it showed.** `tidewater check --hostile` failed with two nodes a site on 20 cores (seed 1191798254): `spans`, `locks` and `large-commits` gave other clients waits of 7.7 s, 57P03 and 40003.
The test passed all the while, since it runs five of about twenty attacks, and excuses harm.

**Cause.** Several, of which [large commits with many indexes](indexed-commit-delays-others.md) and [overlapping scans](overlapping-spans-slow-writes.md) are still open.

**Fix.** [Large commits](large-commit-stalls-cluster.md) and [costly filters](filters-stall-adjudicator.md) are bounded now, but the whole check has not been shown to pass.
The test reports the harm that it excuses as this bug. It still runs only those five attacks, none of which is among the three.

**Cost.** None.
