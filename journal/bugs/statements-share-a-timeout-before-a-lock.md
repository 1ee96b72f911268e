# Short statements got 57014 if a later one in their message took an advisory or table lock

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockDoesNotMakeStatementsShareATimeout` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Eleven statements of 0.1 s and then `pg_advisory_xact_lock`, in one message, met a statement_timeout of 1 s.

**Cause.** The message is run again once the lock is there. [The timer of the statement that had asked for it went
on](locks-restart-statement-timeout.md), also while those before it ran.

**Fix.** Each of those has its own time, and the one that resumes gets what it had left.

**Cost.** None.
