# A PL/pgSQL cursor calls its query's functions for rows that are never fetched

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestCursorInAFunctionWritesOnlyForTheRowsThatAreFetched` in `internal/sql/session`

**How it showed.** A function opens a cursor for `SELECT claim(id) FROM jobs`, where `claim` writes, and fetches one row. PostgreSQL claims one job, and Tidewater all of them. A cursor whose query only reads, or that is read to its end, is not affected, but for an error in a row that is never fetched.

**Cause.** `OPEN` runs the query to its end and keeps the rows. That is why it sees none of the function's later writes, and can scroll.

**Fix.** Not yet tried. A client's portals and cursors are coroutines with a frozen view, and these could be too. But a function's statements share one stack of frames, its memory marks and its queue of triggers, so a suspended query needs an `exec.Run` and a host of its own, which must be ended wherever the function returns or an exception unwinds it.

**Cost.** None.
