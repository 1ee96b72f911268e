# At a site that was cut off, `pg_advisory_lock` heeded a cancel only after 3.5 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestCancelEndsARequestForALock` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With `statement_timeout` too. A plain read stopped on time.

**Cause.** To take a lock is a commit, and nothing cancels the wait for a commit that has been submitted.

**Fix.** The statement no longer waits for it. The request counts as one of unknown fate, so the release that follows shuts it out.

**Cost.** The answer can still wait up to 0.9 s for that release.
