# A later SET made a read stale, and a stale catalog took a write for a read

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOnlyWhatIsSureToReadIsStale` in `internal/sql/session`
- **Found by:** an outside review of 8a43593f

**How it showed.** `SELECT …; SET tidewater.max_staleness = '5s'` missed an acknowledged commit. Under that setting, a call of a new function that writes got 42883, and one of a function that had just been replaced ran the old body, and wrote nothing.

**Cause.** A message is run once it has all been read, and took its staleness and its first timeout from the settings at its end. Whether it only reads was judged by the stale catalog itself.

**Fix.** A program has the least staleness of its statements. Outside `READ ONLY` it keeps a stale snapshot only if all of it compiles there, and it calls no function of a user's and no `nextval`. A view that has just been replaced by one that calls a writing function is still read as it was: nothing short of a round trip could tell.

**Cost.** Outside a `READ ONLY` transaction, a query that calls a user's function pays for a fresh snapshot.
