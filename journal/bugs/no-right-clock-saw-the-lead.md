# A restore to a time is off if no right clock saw that the timestamps were

- **Kind:** lost data
- **State:** limit
- **Test:** `TestTimeIsRefusedThoughNoClockSawTheLead` in `internal/server/backup`
- **Found by:** a tester of [the fix for wrong clocks](restore-to-a-time-after-wrong-clocks.md)

**How it showed.** All nodes started with clocks 20 s fast, committed, and were stopped for longer than that. They started again with right clocks, and only then did the archiver. `--before` a true time left those commits out.

**Cause.** No machine with a right clock ran while the timestamps were ahead.

**Fix.** None is possible. Had the first start really come 20 s later, with right clocks, every node and the archiver would have seen and stored the same. The restore is right in that run, and wrong in this. To refuse all times near a restart would not do, since wrong clocks can last for days. A commit timestamp is always exact.

**Cost.** None.
