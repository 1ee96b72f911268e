# After another's `RESTART`, an old transaction's `setval` set nothing

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldTransactionKnowsOfARestart` in `internal/sql/session`
- **Found by:** a tester of the core, on real processes

**How it showed.** The `setval` and its commit succeeded, and the sequence went on as before. `last_value` was behind too.

**Cause.** Both went to the series of the transaction's snapshot.

**Fix.** The transactions in which they are done look for a restart. `setval` then gets 40001, and `last_value` is that of the new series.

**Cost.** One local read for each.
