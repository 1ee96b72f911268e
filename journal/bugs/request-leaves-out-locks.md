# A one-message transaction did not name all of its locks

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestUpdateDoesNotWeakenItsRowsLock` and `TestHolderFollowsOneThatOnlyARerunTried` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** `FOR UPDATE` went past another's `FOR KEY SHARE` if the same message updated the row. Past 262,144 rows, a writer's `FOR UPDATE` waited for nobody.
The next holder of a row that a call had taken with `NOWAIT` did not see what that call had written.

**Cause.** Such a transaction asks for no lock, and tells its adjudicator instead. Two lists did that, and each left out rows: those that were written, those that were no longer tracked, and in a rerun those that were only tried.

**Fix.** One function, `lockMustBeNamed`, decides for both lists. An attempt that has a lock on a row which it does not keep is run again, and asks for its locks.

**Cost.** A request names each row that it locks and updates twice. A transaction of over 1 MiB that does so is run twice.
