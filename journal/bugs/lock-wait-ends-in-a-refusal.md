# A statement that had waited for an advisory lock was then refused as overload

- **Kind:** promise
- **State:** mended
- **Test:** `TestStatementThatHasWaitedForALockIsNotRefused` in `internal/sql/session`
- **Found by:** `tidewater check`

**How it showed.** In seed 1392154666 of `--large`, `pg_advisory_lock` got 53000 after 2.1 to 2.6 s. It had committed nothing.

**Cause.** A one-message transaction waits for such a lock between two runs. The second run asked admission control again.

**Fix.** A run that follows such a wait is let in, as a retry after a conflict is.

**Cost.** None.
