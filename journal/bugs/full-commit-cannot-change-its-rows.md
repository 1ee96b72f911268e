# A transaction that had written only 100,000 rows got 54000

- **Kind:** promise
- **State:** mended
- **Test:** `TestKeysThatAreWrittenAgainNeedNoRoom` in `internal/txn`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It changed the primary keys of 100,000 rows in a table with several indexes, and then updated one of them.

**Cause.** At the limit, a key that was written again counted as one more.

**Fix.** Only a new key needs room.

**Cost.** None.
