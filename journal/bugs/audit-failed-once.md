# One audit found an account that lacked a fare

- **Kind:** lost data
- **State:** not a bug
- **Test:** `TestRunsOnOneLoad` in `internal/harness/workload`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Once, at a9c8dc7, after 45 epochs: at all three sites one fare account lacked one tap that its entries had.

**Cause.** Very likely the audit's own race. It read the accounts first and the entries seconds later, while west woke and its last taps
committed. With a delay of 4 s put in there, 2 of 7 runs gave the same two lines, and a second audit of the same data at rest passed in
each. About 760 epochs under an exact audit lost no update. The first run's data is gone, so this is a match and no proof.

**Fix.** The drill waits for its last requests before it audits, and the audit says so if any account changed while it read. Three audits of
`caps` also failed, on a trial build of work that is not in this tree (see ff22a13), and were never explained.

**Cost.** None.
