# `EXCEPTION WHEN lock_not_available` did not catch a `lock_timeout`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestHandlerCatchesTheTimeoutOfAnAdvisoryLock` in `internal/sql/session`; `TestContract/HandlerCatchesALockTimeout` in `test/e2e`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The statement failed with 55P03, and its handler never ran.

**Cause.** A statement waits between two of its runs, so the wait's error came from outside it.

**Fix.** The error is kept, and the next run raises it where the lock is asked for. That holds for an advisory lock's 40P01 too. Rows are asked for together, so after a timeout they are tried once more, to learn which is taken.

**Cost.** A statement that has a handler hears of a row's timeout a round trip later. One that catches it and asks again waits again, and so may wait for over 10 s in all.
