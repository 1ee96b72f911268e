# While every disk takes over 2 s to sync, no commit is confirmed

- **Kind:** hang
- **State:** open
- **Test:** `TestCommitsGoOnWhileEverySyncTakesThreeSeconds` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** With syncs of 3 s at all sites, clients get errors for as long as that lasts. Nothing is lost, and commits go on once the disks are quicker.

**Cause.** An entry waits for [three syncs in a row](watermark-stops-very-slow-disks.md), and for up to two that are in progress. A request must be answered within 10 s.

**Fix.** None has been built. A longer wait would break the 10 s, and the syncs are in a row so that [a log that was cut cannot pass for whole](cut-or-removed-log-passes-for-whole.md).

**Cost.** None.
