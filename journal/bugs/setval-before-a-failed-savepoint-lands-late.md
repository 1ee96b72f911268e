# A `setval` before a savepoint and a slow failure took effect late

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalBeforeAFailedSavepointRepeatsNoValue` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** One query had `BEGIN`, `setval(max(id))`, `SAVEPOINT` and a lock that timed out. Ids that others had stored meanwhile were given out again.

**Cause.** Such a message is run again as an open transaction, whose calls of `setval` were held to its end and then committed with no check.

**Fix.** One that would go back is refused if the counter has moved since its call.

**Cost.** That message then [got 40001](late-setval-is-refused-or-dropped.md) in place of its own error. With a `CACHE`, [the bug was mended later](late-setval-repeats-cached-ids.md).
