# After a clock had run fast, `tidewater.outcome` said false of a commit, and its name committed again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFastClockTakesNoNameEarly` in `internal/storage/store`
- **Found by:** the outside review of 0f3ed47

**How it showed.** One site's clock ran 20% fast for a while. Well within `name_age` that site had forgotten the name, and its `false` was written over the name at all sites.

**Cause.** A store kept a name by its monotonic clock, with 1% to spare. That clock cannot leap, but it drifts with the wall clock.

**Fix.** A store's running time now goes at the pace of its monotonic clock or of the cluster's time, whichever is slower in each interval. So neither a node's drift, however
large, nor a leap hurries it. And since a time service may slew all clocks at once, a name is kept for 21% longer. Only if most clocks run more than a fifth fast, for
the whole of `name_age` on average, can a name go early; nothing in the cluster could tell that.

**Cost.** Names take a fifth more room. No format changes; names that are on disk keep the time that they were given.

**Repair.** Two commits with one name in `tidewater.changes` are a request that was carried out twice. One that was repeated under a new name shows only in the application's own records.
