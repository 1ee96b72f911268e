# A one-message `setval` was dropped after 57014 or 55P03

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSetvalOutlastsATimeoutOfItsMessage` in `internal/harness/sim`, and `TestSetvalOutlastsATimeoutInTheMidstOfItsMessage` in `internal/sql/session`
- **Found by:** a test of real processes through their clients

**How it showed.** A query set a sequence, and then was cancelled, or waited too long for a row. The sequence was as before. In PostgreSQL it stays set.

**Cause.** The `setval` is part of the commit, also if that has only an error to commit. These two errors have no commit.

**Fix.** The calls that came before the attempt had written anything, or taken any row to be free, are committed apart before the error is sent. PostgreSQL might not have come to later ones, so those still set nothing.
Nor does one that would by then give others' values out again.

**Cost.** A one-message `setval` that takes a sequence back needs a fresh snapshot, which is a round trip more. The error comes a round trip or two later.
