# `statement_timestamp()` was the time of the transaction

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `moments.txt`: all statements of a transaction got the same time.

**Cause.** It was another name for `now()`.

**Fix.** Each statement keeps the time at which its message came, also for a replay.

**Cost.** A transaction of several messages that calls it is run again at its gateway, and not beside the adjudicator. A program has one
more flag.
