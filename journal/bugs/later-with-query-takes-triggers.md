# A `BEFORE` trigger for a statement fired after that had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Under `WITH RECURSIVE`, an upsert whose `DO UPDATE` reads a later `WITH` query that writes fired its `INSERT` triggers
with that query.

**Cause.** The later query is compiled in the middle of the upsert, and took the triggers that had been collected so far.

**Fix.** Each `WITH` query collects its own.

**Cost.** None.
