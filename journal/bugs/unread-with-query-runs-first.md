# A `WITH` query that nothing reads wrote before the rest of its statement

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The statement's volatile functions and triggers saw its rows, and triggers fired in another order than in PostgreSQL. One
that the statement read had written all its rows before the first was read.

**Cause.** All `WITH` queries that write ran first.

**Fix.** Those that are not read run last, in PostgreSQL's order, and before any row is given. One that is read [writes each row on
demand](read-with-query-runs-first.md). `unread.txt` has the cases.

**Cost.** Such a statement keeps its result in memory.
