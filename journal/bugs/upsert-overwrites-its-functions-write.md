# An upsert updated a row that its own function or trigger had just written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `INSERT INTO t VALUES (put(1), 5) ON CONFLICT (k) DO UPDATE` overwrote what `put` had stored. PostgreSQL gives 21000.

**Cause.** The statement knew only the rows that it had written itself.

**Fix.** An upsert that calls out has a view of its table, which knows all its writes. `upserts.txt` has the cases.

**Cost.** One more read of the transaction's own rows for each write of such a statement.
