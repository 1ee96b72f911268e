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

**Tried again** at ebcdd91e, with `tidewater bench` on four busy cores. Every audit passed at all three sites.

| workload | nodes | seed | what it met |
| --- | --- | --- | --- |
| `rough`, 300 a second for 240 s, a trouble every 4 s | 6 | 2701 | 80,755 answers |
| `caps`, 2,000 a second | 3 | 2702 | 89,843 requests |
| `rough` beside `caps` at 10,000 a second, a trouble every 5 s | 6 | 2703 | an overload in which half of `caps` failed; 572,319 requests |
| `caps` under `spread`, 500 a second | 6 | 2704 | 22,190 requests |
| `batches`, 15,000 a second offered | 3 | 2705 | an overload, at 11,300 a second, that left nothing in doubt |

These audits read one snapshot, so they cannot show the race again. They would have shown a lost update.

**Cost.** None.
