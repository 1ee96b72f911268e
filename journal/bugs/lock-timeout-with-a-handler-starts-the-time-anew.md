# On very slow disks, a call that has an exception handler and waits for a lock can be answered after 16 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestHandlerGivesARequestLittleMoreTime`, `TestHandlerGivesARequestNoSecondWait` and `TestRowsThatAreLockedOneByOneShareADeadline` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In the lasting seed 77314209, one site was away and every sync took 1.2 s. A one-message call that locks a row, and has a savepoint, committed after 16.5 s.

**Cause.** Its wait for the row timed out after 9.9 s. So that a handler can catch that, `findTaken` asks which rows are taken, and starts the statement's time anew both before and after it asks.
That is a round trip in health. Here it took 5.1 s, and the call then went on with 9 s more.

**Fix.** Without a `lock_timeout`, a statement that has a handler stops waiting 1.2 s early. The question and the commit must fit into that time, and it waits for no other row.
If no handler catches the timeout, the client is told at 10 s, as before. Rows that a schema change locks one by one began the time anew too, and no longer do.

**Cost.** A handler that tries again gets no second wait, unless `lock_timeout` is set. On such slow disks the call ends in an error, where it committed late.
