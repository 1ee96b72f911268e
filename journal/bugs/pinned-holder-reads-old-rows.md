# The holder of a guard row read old rows, if its snapshot was pinned

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHolderWhoseSnapshotIsPinnedMissesNoEarlierHolder` and `TestReplayShowsNothingOldThatAWriterOfItsLockedRowGuarded` in `internal/harness/sim`, and `TestOnlyHoldersInItsTableAreRivalsOfALock` in `internal/adjudicator`
- **Found by:** a tester, with a script on real processes

**How it showed.** A worker locked a customer's row, and was shown an invoice as open that the last holder had paid. It had a cursor open, had read the change feed, had built an index, or was under replay. Only its `COMMIT` got 40001.

**Cause.** Row locks had their own copy of the rule for holders, twice, and each asked first whether the snapshot could move. If it could not, there was neither a move nor an error. Replay left the conflict to the commit.

**Fix.** Locks of every kind go by `mustSeeHolders` and `missHolder` in `txn/lastholder.go`, which do not ask why a snapshot stays. A holder that came in one message and wrote its row is not remembered by the adjudicator. So where replay goes on with a changed row, the commits that changed it are read from the log, and a read that would show any of their writes as it was gets 40001. The adjudicator no longer suspects a row for the holders of other tables, as it did for ranges and for all that it had forgotten.

**Tried.** To give 40001 for every changed row under replay would be simpler, and `outdated.go` and `bothways.go` could go. But a plain writer is no holder, and `replay.script` has a transaction that replay is meant to save from one. To remember the holders that write their row needs every request to name those locks, which is the hottest path.

**Cost.** A transaction with a cursor open, or one of the others, gets 40001 at a row that has changed hands, and at any row after a change of adjudicator. Under replay a changed row costs a read of the log for each of its writers, and gives 40001 if those are over 16, or wrote over 1,024 keys.
