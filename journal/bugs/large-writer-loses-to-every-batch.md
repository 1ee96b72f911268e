# While an index was built, a large update of its column kept failing

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeWriterLosesToNoBatch` and `TestNoSuspectComesAfterTheRepairs` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Beside a plain build on 300,000 rows, a client that kept updating the column in 24,000 rows got 54000 once and 53000 up to four times, in each of six runs.

**Cause.** A writer guarded each old entry that it found absent. Batches go by bucket, so every one of them wrote some of those entries.

**Fix.** The writer [guards one key](../online-indexes.md#large-writers) instead, which the build writes once, between its filling and its repairs.

**Cost.** A build that has workers takes one more commit.
