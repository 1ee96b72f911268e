# A `setval` before a savepoint and a failure can give out cached ids again

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestSetvalBeforeAFailedSavepointRepeatsNoCachedValue` in `internal/sql/session`
- **Found by:** the work on [that `setval`](setval-before-a-failed-savepoint-lands-late.md), of which it is the rest

**How it showed.** A sequence had `CACHE 100`. One query had `BEGIN`, `setval(max(id))`, `SAVEPOINT`, a slow statement, an error and `COMMIT`. An id that another client stored meanwhile was given out again. PostgreSQL repeated none.

**Cause.** The message is run again as an open transaction, and its `setval` is held until that fails. It is refused if the counter has moved since its call, but a draw from a node's block moves none.

**Fix.** None yet. To refuse each one that goes back would refuse every retry too, and to drop it would [lose one that overtakes nobody](late-setval-is-refused-or-dropped.md).
To try: let it take effect at its call, as in an interactive transaction. The run could then no longer be thrown away if nothing fails in it.

**Cost.** None.
