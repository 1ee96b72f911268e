# A statement that took one advisory lock after another outlasted its statement_timeout

- **Kind:** promise
- **State:** mended
- **Test:** `TestTimeoutEndsAStatementThatKeepsTakingLocks` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A loop of `pg_advisory_lock` with a timeout of 1 s was still running after 15 s.

**Cause.** A statement starts over after each lock that it has had to ask for, and each start set its timer anew.

**Fix.** The timer goes on for a statement that is only resumed.

**Cost.** None.
