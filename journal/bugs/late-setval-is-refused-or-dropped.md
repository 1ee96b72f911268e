# A failed message's `setval` that goes back got 40001, or was dropped

- **Kind:** promise
- **State:** mended
- **Test:** `TestSetvalBeforeAFailedSavepointRepeatsNoValue` and `TestStoppedSetvalGoesBackIntoAnIdleBlock` in `internal/sql/session`, and `TestStoppedSetvalGoesBackIntoAnotherSitesBlock` in `internal/harness/sim`
- **Found by:** a review of the two fixes whose cost it is

**How it showed.** One query had `BEGIN`, `setval(max(id))`, `SAVEPOINT`, an error and `COMMIT`, while another client drew. It got 40001 in place of its own error, though no one-message transaction should. So could each retry.
And a message that was cancelled lost a `setval` that went back into a node's block, though nobody had drawn. PostgreSQL keeps both.

**Cause.** A message's `setval` takes effect only when its run is sure to count, and by then it could repeat ids. So it was [refused after a savepoint](setval-before-a-failed-savepoint-lands-late.md), and [dropped with a `CACHE`](stopped-setval-repeats-cached-ids.md), where no counter told of a draw.

**Fix.** [The blocks are voided first](late-setval-repeats-cached-ids.md), so the counter tells whether anybody has drawn. A failed message that has been overtaken is run once more, and sets the sequence at once.

**Cost.** That message waits out a `lock_timeout` once more. A cancelled one cannot be run again, so it still drops a `setval` that would give out again what others have drawn meanwhile.
