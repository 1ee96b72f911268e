# `SKIP LOCKED` behind a cursor gave a row that another transaction had locked

- **Kind:** promise
- **State:** mended
- **Test:** `TestContract/CursorLocksRowsThatItDidNotForesee` in `test/e2e`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A cursor's function took the next job with `SKIP LOCKED`, and its client finished a job itself between two fetches. The next fetch gave a job that was locked.

**Cause.** A query that is fetched in parts gets its locks before its first row. A row that it had not wanted then was taken to be free, and was not locked.

**Fix.** Such a row is asked for on the spot.

**Cost.** A round trip for each. The snapshot does not move for it, so if it has changed the commit gets 40001.
