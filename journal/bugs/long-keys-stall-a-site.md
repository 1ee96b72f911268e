# Transactions that read or locked megabytes of keys stalled their site

- **Kind:** hang
- **State:** mended
- **Test:** `TestWideLockRequestsWaitAtTheirGateway` in `internal/harness/sim`, and `TestRequestsOfMegabytesGoOneAtATime` in `internal/txn`
- **Found by:** a tester, on 0.3.0

**How it showed.** 40 clients at one node each looked up 2,500 keys of 1 KB and wrote a row, or read those rows `FOR SHARE`. On links of 110 Mbit/s, another client's commit took 6 to 9 s, or got 40003.

**Cause.** [The window for wide requests](../answers.md#wide-requests) left out those of over 2 MiB, which were bounded only by a fixed 120 MiB. And requests for locks had no window, though they travel ahead of commits.

**Fix.** Requests of any size wait for the window, and wide requests for locks wait for one of their own. The slowest commit beside them takes 0.7 s.

**Cost.** Such a request gets 53000 after 4.5 s in line. With several adjudicators, commits of over 12 MiB leave one at a time, or a second apart. So those that need longer than that to cross can still queue, up to the 120 MiB.
