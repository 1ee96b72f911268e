# On a slow disk, a vote in the council waited until every earlier revision had been saved

- **Kind:** hang
- **State:** mended
- **Test:** `TestVoteWaitsForNoOutdatedRevision` in `internal/harness/sim`
- **Found by:** a review of a test that had failed once

**How it showed.** `TestQuickMembersDoNotDuelOverSlowDisks` took 25.3 s in place of 21.4 with other luck, where its limit is 25. There was no duel.
The one candidate waited 7 s for the votes of a site whose syncs took 2 s.

**Cause.** Each revision has a member write the file `control` twice, as a proposal and as decided, and every write was queued. Disks that turn slow cause revisions themselves,
which the quick sites decide in a tenth of a second each. Four of those left 16 s of writes, of which only the last mattered. The queue had no bound.

**Fix.** While the file is being written, only its newest contents are kept for the next write. That write stands for all that it has replaced.

**Cost.** None.
