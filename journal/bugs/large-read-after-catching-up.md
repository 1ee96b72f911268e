# A large read took 24 s at a site that had missed 1 GB of writes

- **Kind:** hang
- **State:** not a bug
- **Test:** `TestReadAtASiteThatIsFarBehindIsRefusedInTime` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Once, in an earlier version.

**Cause.** It did not show again. In a lab on three busy cores, west missed a million rows of 1 KiB. For 44 s it refused a scan of them all with 57P03, each time within 3 s.
The first scan that it served took 9 s, and the next two 11 and 13 s. So the time was that of the rows, and [a read that makes progress](answer-takes-over-10-s.md) has no limit.
That is one run, with rows that compress well.

**Fix.** None is needed.

**Cost.** None.
