# A sequence is exhausted at one node while another still has values

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestSequenceIsNotExhaustedWhileANodeHasValues` in `internal/sql/session`

**How it showed.** Near the end of its range `nextval` gives 2200H, though some values have never been given.

**Cause.** Those values are in other nodes' blocks, which are only in their memory. PostgreSQL does the same with a `CACHE` above 1.

**Fix.** None has been tried. A node that finds the range exhausted would have to call the others' blocks back, and cannot tell of a lost
node which values it gave. No value repeats, and blocks shrink to single values towards the end.

**Cost.** None.
