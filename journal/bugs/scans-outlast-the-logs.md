# A transaction whose scans take longer than the commit logs keep anything gets 54000 while others write its tables

- **Kind:** promise
- **State:** mended
- **Test:** `TestScansThatOutlastTheLogsCommit` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** In the simulator, with `history_age` at 100 ms and 50 s of scans, beside writes of other rows. `COMMIT` got 54000 after four checks.
With the default `history_mib`, others must write 1 GiB while the scans run. The same follows if they write so fast that reading the logs once for each of
the transaction's tables hardly gains on them.

**Cause.** A slow check [catches up by the logs](long-transaction-rechecks-for-ever.md). Without them each round is as slow as the scans, and ends too old.

**Fix.** While the stores are asked about the past, the check follows the logs between its reads (`logFollower` in `txn/catchup.go`). So they need keep only what is written during one page of a scan.

**Cost.** Such a check takes up to twice as long. It still gets 54000 if others write faster than it can read the logs.
