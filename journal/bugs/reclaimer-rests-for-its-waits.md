# After a long transaction, the room of deleted rows came back late

- **Kind:** promise
- **State:** mended
- **Test:** `TestReclaimerDoesNotRestForTheTimeThatItHasWaited` in `internal/storage/store`
- **Found by:** a review of [an earlier fix](room-of-deleted-rows-returns-in-slow-steps.md)

**How it showed.** On a short disk, a transaction had kept deleted rows for 50 s. One node of three began to free them only 50 s later, and was done after 90 s. The manual says about a minute.

**Cause.** After each pass the reclaimer rests for as long as that took, and it counted the time for which the pass had waited for room.

**Fix.** It rests only for as long as the pass has worked. The test shows the wait and the rest in simulated time. The run on real nodes was not repeated.

**Cost.** None.
