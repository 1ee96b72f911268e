# Polls of a queue walk all its deleted rows behind a live one, and can cause fail-overs

- **Kind:** promise
- **State:** mended
- **Test:** `TestPollsPassDeletedRowsBehindALiveOneOnlyOnce` in `internal/storage/store`
- **Found by:** a review, with a script on real processes

**How it showed.** A queue had 15 rows, five of them failed jobs among 300,000 that had just been deleted. Each poll of 200 workers took tens of milliseconds of a processor.
The adjudicator was taken for silent, and moved again and again. The test counts a poll's steps, and does not show the fail-overs.

**Cause.** `fill` in `store/cursors.go` notes and uses a graveyard only before its first row, so every scan walks the tombstones behind a live row.
The governor hears only of the rows returned, so such a statement never waits for a slot.

**Fix.** A run of 32 deleted rows behind a live one is noted too, and later scans leap over it. `TestScansThroughGraveyardsMissNoRow` compares such scans with a model.

**Cost.** The first scan after a restart or a large commit still walks them all, and the governor does not hear of that.
