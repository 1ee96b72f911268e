# The `setval` of a stopped message gave out cached ids again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStoppedSetvalRepeatsNoCachedValue` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** A message set a sequence with a `CACHE` to `max(id)`, and got 55P03 seconds later. Its `setval` [then took effect](timeout-drops-a-setval.md), and ids that others had stored meanwhile were given out again.

**Cause.** A counter that had not moved was taken to mean that nobody had drawn. A draw from a node's block moves none.

**Fix.** With a `CACHE`, such a `setval` is kept only if it goes forward from all blocks.

**Cost.** One that goes back [was dropped](late-setval-is-refused-or-dropped.md) also if nobody has drawn.
