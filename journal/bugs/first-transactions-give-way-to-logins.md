# A pool's first transactions give way to its own logins

- **Kind:** promise
- **State:** mended
- **Test:** `TestAPoolsFirstTransactionsDoNotGiveWayToItsLogins` in `internal/txn/admission`
- **Found by:** the series of `bench/stages`, second by second

**How it showed.** In the first second of `peak`, west's p99 was 700 ms above its floor at 150,000 a second, and every site's 300 at 10,000. Traced, the requests waited in line at their gateways, and then took one round trip.

**Cause.** Logins and the preparing of statements pass admission as a class with no statement. A pool's burst of them counted as settled traffic, so its first transactions were put on probation
in the narrow window, which starts at 24 and grows once a round trip. West's is the longest. And if the burst had strained the node, the ordinary window stayed at the size that the logins needed.

**Fix.** A class with no statement is no bystander, and the window does not remember its rate. Kinds of statement beyond the 256th now have a class of their own.

**Cost.** A surge of transactions no longer gives way to logins alone. They wait in one line.
