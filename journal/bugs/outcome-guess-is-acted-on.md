# A statement acted on a false from `tidewater.outcome` that was only a guess

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStatementNeverActsOnAGuessedOutcome` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A function that loops while the answer is false never returned, and a query ended the connection of a job that had committed. The test also found a lock released,
a lock taken and `currval` set.

**Cause.** To settle many names in a few round trips, each call after a statement's first is told false, and the statement is run again if that proves wrong. Only its rows and
writes were taken back.

**Fix.** No effect of a guess outlives it. A statement that may lock gets no guesses. Guesses are confirmed before a statement looks for a connection to signal, and after
half a second's worth of work or sleep, also where the query that guessed has ended and its function goes on. Sequence values and releases of locks are taken back with the writes.

**Cost.** A statement that may lock, which includes any function with `EXECUTE`, takes a round trip for each name that has not committed.
