# A view could call a function that 0.1.0 lacks, before the upgrade was finalized

- **Kind:** promise
- **State:** mended
- **Test:** `TestNothingIsDefinedThatTheLastReleaseCannotRun` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** A view, a materialized view or a function's `RETURN` could call `tidewater.changes(…, true)` while nodes might still go back to a release that could not compile it.

**Cause.** Nothing said that this form of the function is new.

**Fix.** A built-in function of the catalog can be marked as of format 10. No definition may call one until the upgrade is finalized. A plain query may.

**Cost.** None.
