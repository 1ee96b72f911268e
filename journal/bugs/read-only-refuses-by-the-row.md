# In a `READ ONLY` transaction, a write in a function passed if it met no row, and no handler caught it otherwise

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (readonly.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** So it was with `WITH`, `EXPLAIN ANALYZE` and `FOR UPDATE`. A deferred trigger could write after `SET TRANSACTION READ
ONLY`, and `CALL` was refused also if it only read.

**Cause.** Only the transaction refused, at the first key, and its errors end the attempt.

**Fix.** A statement that writes or locks, a schema change, `setval` and `NOTIFY` are refused as they begin, with an ordinary error. What is
deferred goes by the mode of the commit. The transaction still refuses whatever gets past.

**Cost.** None.
