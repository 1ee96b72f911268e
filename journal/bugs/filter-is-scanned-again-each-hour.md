# A table with a complete filter was scanned again each hour

- **Kind:** promise
- **State:** mended
- **Test:** `TestMissesPayForAFiltersScanOnlyIfThatWouldSpareThem` in `internal/adjudicator`
- **Found by:** a review of the change before its release

**How it showed.** By reading: no run had lasted an hour.

**Cause.** A filter lets some absent keys through, and those misses paid for a scan like any others. It would have added every key once more, and so filled the filter.

**Fix.** Misses pay for nothing while the filter is complete, and has not been given up.
