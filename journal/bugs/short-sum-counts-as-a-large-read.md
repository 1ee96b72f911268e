# A sum of 1,000 rows counted as a read of over 10,000

- **Kind:** promise
- **State:** mended
- **Test:** `TestRetryHasTheRowsOfAShortSumReserved` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A transaction that stored the sum of 1,000 rows got 40001 in 30 of 30 tries, beside two writers.

**Cause.** After 640 rows the scan was left to the stores, which do not count. So it passed for a large read, which a retry does not reserve.

**Fix.** A serializable transaction that may write leaves a scan to the stores only after 10,000 rows.

**Cost.** It fetches those rows itself.
