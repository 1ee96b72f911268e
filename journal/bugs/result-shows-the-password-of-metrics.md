# A workload's result had the password of each `--metrics` URL

- **Kind:** security
- **State:** mended
- **Test:** `TestUsageShowsNoPassword` in `internal/harness/workload`
- **Found by:** a review of the change before its release

**How it showed.** In `servers[].url` of the JSON from a run on separate machines. Records had it too.

**Cause.** The URL was copied as it was given.

**Fix.** Its password is masked, also in errors.
