# A client that gives its transactions up is taken to retry, and reserves a whole table

- **Kind:** promise
- **State:** open
- **Test:** `TestClientsThatDoNotRetryKeepNobodyWaiting` in `internal/harness/sim`
- **Found by:** [`tidewater check --aimed --seed 499163011`](../runs/last-check.md)

**How it showed.** A request waited 9.6 s during a fault. The fault had no part in it: the same statement waited 5 to 9.6 s sixteen times in that run, also after the last fault.
Three of the check's clients make write skew, which must end in 40001, and begin their next round on the same connection. In the script, which has no fault, a statement takes 8 s.

**Cause.** By reading, each round counts as a retry of the last, and since it loses again on other rows, its reservation is widened to the table.
The holder then waits for its partner's write, which waits for the holder's lease, and the other two wait in line.

**Fix.** None has been built. A node cannot tell such a client from one whose retries draw other rows, for which the wider reservation is meant.
We tried to widen only for a try that begins with the last one's row or range, as is the rule for slow ones. The test then passes. But a client that looks up the oldest job before its `BEGIN` would never get more than
the row that it has just lost, and 0.2.0 promised it the table. To end a place when its connection commits some other write would help only clients that have one between their rounds.
[The deadlocks that such a client caused](reservation-closes-a-deadlock.md) are mended.
The check now reconnects after each loss, and the longest such wait in that fault was then 0.33 s. So only the script shows the bug.

**Cost.** None.
