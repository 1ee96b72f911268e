# An adjudicator that its misses keep full hardly loads its rows

- **Kind:** promise
- **State:** mended
- **Test:** `TestColdAdjudicatorThatIsBehindStillLoads` in `internal/adjudicator`
- **Found by:** runs on real processes

**How it showed.** After a restart of nine machines with 60 million cards, 105,000 commits a second were made of the 150,000 that were offered. In a minute the heirs loaded half of the rows, and the adjudicator a twentieth.

**Cause.** Its scans took the time that its thread had left, or a sixteenth, times the share for background work. Misses filled the thread and made commits late, so the scans that would have ended them got 1% of it.

**Fix.** An adjudicator's scans are no background work. They keep an eighth of its thread.
