# A `setval` before a savepoint and a failure gave out cached ids again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalBeforeAFailedSavepointRepeatsNoValue`, `TestSetvalThatFollowsABusySequenceRepeatsNoValue`, `TestSetvalIsNotMadeAgainWhenItsMessageStopsFailing` and `TestSetvalAtRepeatableReadRepeatsNoCachedValue` in `internal/sql/session`
- **Found by:** the work on [that `setval`](setval-before-a-failed-savepoint-lands-late.md), of which it is the rest

**How it showed.** A sequence had `CACHE 100`. One query had `BEGIN`, `setval(max(id))`, `SAVEPOINT`, a slow statement, an error and `COMMIT`. An id that another client stored meanwhile was given out again. PostgreSQL repeated none.
A message at `REPEATABLE READ` did the same without any error.

**Cause.** A message's `setval` takes effect only when its run is sure to count. It was taken to be in time if the counter had not moved since its call, but a draw from a node's block moves none.

**Fix.** A message that would take back a sequence with a `CACHE` first voids all its blocks, in a commit of its own, and starts again. From then on every draw moves the counter, and the message's reads are checked at either level.
A failed message whose `setval` is no longer in time is run once more, and each `setval` of that run takes effect at its call, as in an interactive transaction.
On real processes that still repeated an id, which was drawn between the run's snapshot and the call. So a `setval` whose value has risen since the last run, as `max(id)` does, leaves alone a sequence that others have taken beyond it.

**Cost.** Such a `setval` takes a round trip more, and other nodes' blocks are a gap even if it then sets nothing.
If a message fails twice and then passes, the `setval` of its third run stands though that run is discarded. The next run does not make the same one again.
