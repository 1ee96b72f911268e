# A run that was thrown away had already set a sequence

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRunThatLosesLeavesNoSetval`, `TestDrawBeforeASetvalIsNotAfterIt`, `TestStatementThatWaitsSetsASequenceOnce` and `TestReplayRepeatsEverySetvalOrFails` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** Six clients each reset the invoice numbers if they were the first to insert a period. In 8 to 17 periods of 60, two invoices had one number.
`setval('s', nextval('s') + 99)` before a lock took two blocks. A `nextval` before a `setval` got a value from after it. None of this needed a fault.

**Cause.** Unless an attempt moved the counters itself, its `setval` committed at once, in a transaction of its own. The attempt could still lose at its commit, or start over for a lock.
The next run then saw that `setval`, made another, or left it out.

**Fix.** `sql/session/gate.go` says when a run is sure to count, and a `setval` waits for that. In one message it is always a write of the attempt, and a retry reserves the counter.
A statement that locks keeps it until its last run has ended. A replay must come to the same calls, after the same number of draws.

To make it just after the commit would not do: a rival could see the new period and draw an old number.

**Cost.** On a busy sequence a transaction with a `setval` is run two or three times, and draws wait during its last run. A one-message transaction that outlasts the longest reservation
is refused if others keep drawing from a sequence that it sets.
