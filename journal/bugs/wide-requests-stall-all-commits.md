# The rows and parameters in requests stalled all commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestRequestsBringOnlySoManyRows`, `TestWideRequestsWaitAtTheirGateway`, `TestWideRequestsThatWaitForALockLetItsHolderCommit` and `TestCallsWriteOnlySoManyWideRows` in `internal/harness/sim`, and `TestWideRequestsTakeTurnsAndAreRefusedUnsent` in `internal/txn`
- **Found by:** a tester, on 0.3.0

**How it showed.** 750 clients made small writes that looked into a row of 48 KB. On links of 110 Mbit/s, others' commits took 4.5 to 7.4 s. Parameters of 30 KB did the same, and so did updates of one column of such rows.

**Cause.** A request brought along every row that it had read, in case of a rerun. And nothing paced any request of under 2 MiB to the link.

**Fix.** A request [brings only so many rows, and wide ones have a window](../answers.md#wide-requests).

**Cost.** A rerun may have to fetch a row at the adjudicator's site. A burst of transactions of over 4 KiB takes a few round trips while the window opens, and one that waits 4.5 s for it gets 53000.
