# On very slow disks, a call that has an exception handler and waits for a lock can be answered after 16 s

- **Kind:** promise
- **State:** open
- **Test:** `TestCallWithAHandlerIsAnsweredWithinTenSeconds` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** In the lasting seed 77314209, one site was away and every sync took 1.2 s. A one-message call that locks a row, and has a savepoint, committed after 16.5 s.

**Cause.** Its wait for the row timed out after 9.9 s. So that a handler can catch that, `findTaken` asks which rows are taken, and starts the statement's time anew both before and after it asks.
That is a round trip in health. Here it took 5.1 s, and the call then went on with 9 s more.

**Fix.** None yet. A call that catches 55P03 must have more time, but the question needs a short limit of its own, after which the timeout stands.

**Cost.** None.
