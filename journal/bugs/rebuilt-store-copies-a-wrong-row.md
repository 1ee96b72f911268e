# A rebuilt store copied another's wrong row, and the right copy was then outvoted

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRebuiltStoreTakesOnlyItsOutvotedRowsFromOthers` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** West and east each had another wrong row in one bucket, and only west's had been found. After west's rebuild, the
comparison named central, which alone was right. And three stores that each withheld a key between the same two rows were never mended.

**Cause.** For one outvoted row a store asked another for a whole chunk, from its own last good row on. That brought up to 2 MiB of the
other's rows, and was refused if the other withheld any key before the first of them.

**Fix.** A chunk ends where a range in quarantine begins or ends. So other stores are asked for those ranges alone.

**Cost.** A round trip for each range. A store that is filled from nothing still copies what its source has, right or wrong.
