# A `WITH` query that only `RETURNING` or `ON CONFLICT` read saw its statement's own writes

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `WITH was AS (SELECT v FROM t) UPDATE t SET v = 14 WHERE n = 1 RETURNING (SELECT sum(v) FROM was)` gave the new sum. `ON
CONFLICT DO UPDATE` could store such a value.

**Cause.** A statement gets a view of its tables as they were if one of those clauses names its table. A `WITH` query is compiled before
them, but runs when it is first read.

**Fix.** A use of a `WITH` query in such a clause counts as a use of all that the statement has named so far.

**Cost.** Such a statement has a view.

**Repair.** Look for upserts whose `DO UPDATE` reads a `WITH` query of their own table, and compute those columns again.
