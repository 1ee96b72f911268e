# A failed message's `setval` that goes back can get 40001, or be dropped

- **Kind:** promise
- **State:** open
- **Test:** `TestSetvalBeforeAFailedSavepointGetsNoConflict` and `TestStoppedSetvalGoesBackIntoAnIdleBlock` in `internal/sql/session`
- **Found by:** a review of the two fixes whose cost it is

**How it showed.** One query had `BEGIN`, `setval(max(id))`, `SAVEPOINT`, an error and `COMMIT`, while another client drew. It got 40001 in place of its own error, though no one-message transaction should. So can each retry.
And a message that was cancelled lost a `setval` that went back into a node's block, though nobody had drawn. PostgreSQL keeps both.

**Cause.** A message's `setval` takes effect only when its run is sure to count, and by then it could repeat ids. So it is [refused after a savepoint](setval-before-a-failed-savepoint-lands-late.md), and [dropped with a `CACHE`](stopped-setval-repeats-cached-ids.md), where no counter tells of a draw.

**Fix.** None has been tried. The first could be given its own error, but its client would then not learn that the `setval` was dropped.

**Cost.** None.
