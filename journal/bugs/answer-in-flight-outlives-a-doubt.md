# An answer from a store that had been outvoted could fill the next table of rows

- **Kind:** lost data
- **State:** mended
- **Test:** `TestAnswerFromBeforeADoubtFillsNoTable` in `internal/harness/sim`
- **Found by:** a review of the code

**How it showed.** Only in the simulator. When a store is outvoted the adjudicator gives up all rows in memory. An answer that was on its way went into the new table, and calls would have written on top of it.

**Cause.** Five kinds of read each tested whether the term still lasted, and none whether its memory did.

**Fix.** All go through `readStores`, which asks again if there has been a doubt meanwhile. A span that a transaction still holds is not cached after a doubt either.

**Cost.** One more read for each that is under way at a doubt.
