# `SET (a, b) = (SELECT …)` took `a` and `b` from different rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/interleaving.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With a function that hands out vouchers, two were used, and the code of one was stored with the PIN of the
other.

**Cause.** The parser repeats the query for each column, and each copy was compiled and run.

**Fix.** The first column runs the query and keeps its row for the others.

**Cost.** None.

**Repair.** `tidewater.changes` shows what such a statement did, as far back as it reaches, and a backup has the older rows.
